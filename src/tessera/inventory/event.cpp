#include "tessera/inventory/event.h"

namespace tessera::inventory {
namespace {

// An image is taken once the journal has grown by this many times the image's weight. That bounds
// both the share of the work that images take and the replay after a restart.
constexpr uint64_t kChangesPerImageWeight = 6;
constexpr uint64_t kChangesPerImageCheck = 512;
// Enough for a typical hold or order, so that the buffer seldom has to move.
constexpr size_t kImageBytesPerWeight = 64;

}  // namespace

Event::Event(store::Store& store, api::EventId id, std::shared_ptr<const Layout> layout)
    : id_(id), store_(store), state_(std::move(layout)), journal_(store, id) {}

void Event::create() {
  store_.put(store::Key::of_event(id_, kManifestTable), state_.layout().packed);
  save_image();
}

void Event::load(const store::View& view) {
  if (const std::optional<Bytes> leaps = view.get(store::Key::of_event(id_, kLeapsTable))) {
    Reader reader(*leaps);
    numbering_ = Numbering(read_stored<std::vector<Numbering::Leap>>(reader, "an event's leaps"));
  }
  const Bytes image = get_stored(view, store::Key::of_event(id_, kImageTable), "a lost image");
  Reader reader(image);
  journal_.restore(reader);
  state_.read_image(reader);
  image_cursor_ = journal_.cursor();
  journal_.replay(view, [&](UnixMs time, const record::Record& record) {
    std::visit([&](const auto& change) { state_.apply(time, change); }, record);
    return true;
  });
}

void Event::leap(UnixMs now) {
  numbering_.leap({state_.holds().issued(), state_.orders().count(), journal_.cursor()}, now);
  store_.put(store::Key::of_event(id_, kLeapsTable), encode(numbering_.leaps()));
}

Checksum Event::digest_of_seats() const {
  return checksum_of(
      encode(id_, state_.layout().digest, journal_.cursor(), state_.stock().totals()),
      checksum_of(state_.stock().states()).value);
}

Checksum Event::digest() const {
  // The stock follows from the image. It is here so that a wrong derivation shows.
  Bytes bytes = encode(digest_of_seats(), numbering_.leaps());
  Writer writer(bytes);
  state_.write_image(writer);
  return checksum_of(bytes);
}

bool Event::expire_one(UnixMs now) {
  const Slot slot = state_.holds().next_due();
  if (slot == kNoSlot) return false;
  const Hold& hold = state_.holds()[slot];
  if (hold.deadline > now) return false;
  commit(hold.deadline, record::Expired{hold.number, hold.places});
  return true;
}

std::optional<UnixMs> Event::next_expiry(UnixMs now) const {
  const Slot slot = state_.holds().next_due();
  if (slot == kNoSlot) return std::nullopt;
  return std::min(state_.holds()[slot].deadline, now + state_.layout().terms.hold_ms);
}

void Event::consider_image() {
  next_image_check_ = journal_.cursor() + kChangesPerImageCheck;
  const uint64_t weight = state_.image_weight() + journal_.page_count();
  const uint64_t due = kChangesPerImageCheck + kChangesPerImageWeight * weight;
  if (journal_.cursor() - image_cursor_ >= due) save_image();
}

void Event::save_image() {
  Bytes image;
  image.reserve(state_.image_weight() * kImageBytesPerWeight);
  Writer writer(image);
  journal_.cut(writer);
  state_.write_image(writer);
  store_.put(store::Key::of_event(id_, kImageTable), image);
  image_cursor_ = journal_.cursor();
}

}  // namespace tessera::inventory
