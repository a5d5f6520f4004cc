#include "tessera/tickets/inventory/event.h"

#include <mutex>

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/seat_owners.h"
#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::inventory {
namespace {

// An image is taken once the journal has grown by this many times the image's weight. That bounds
// both the share of the work that images take and the replay after a restart.
constexpr uint64_t kChangesPerImageWeight = 6;
constexpr uint64_t kChangesPerImageCheck = 512;

}  // namespace

Event::Event(state::Store& store, api::EventId id, std::shared_ptr<const Layout> layout)
    : id_(id),
      store_(store),
      state_(layout),
      journal_(store, id),
      venue_(std::make_unique<Venue>(Venue{std::move(layout)})) {}

Event::~Event() = default;

void Event::create() {
  store_.put(state::Key::of_event(id_, kManifestTable), venue_->first_layout->packed);
  state_.begin_channels();
  save_image();
}

void Event::load(const state::View& view) {
  if (const std::optional<Bytes> leaps = view.get(state::Key::of_event(id_, kLeapsTable))) {
    Reader reader(*leaps);
    using Leaps = std::vector<Numbering::Leap>;
    numbering_ = Numbering(read_stored<Leaps>(reader, "an event's leaps"));
    if (!reader.done())
      venue_->revision_numbering = Numbering(read_stored<Leaps>(reader, "an event's leaps"));
    expect_intact(reader.done() || reader.get(venue_->edits_at_leaps), "an event's leaps");
  }
  // Places that are there before their time are in nobody's way, since a replay decides nothing.
  view.scan(state::Key::of_event(id_, kAdditionsTable), {},
            [&](ByteView /*count*/, ByteView added) {
              venue_->additions.push_back(copy_of(added));
              return true;
            });
  view.scan(state::Key::of_event(id_, kListTable), {}, [&](ByteView /*end*/, ByteView page) {
    begin_list().replay(page);
    return true;
  });
  if (const std::optional<Bytes> saved = view.get(state::Key::of_event(id_, kBookmarksTable)))
    expect_intact(Reader(*saved).get(venue_->bookmarks), "an event's bookmarks");
  if (!venue_->additions.empty())
    state_.grow(std::make_shared<const Layout>(manifest()(), ByteView()));
  const Bytes image = get_stored(view, state::Key::of_event(id_, kImageTable), "a lost image");
  Reader reader(image);
  journal_.restore(reader);
  state_.read_image(reader);
  image_cursor_ = journal_.cursor();
  journal_.replay(view, replayer());
}

RecordVisitor Event::replayer() {
  return [this](UnixMs time, const record::Record& record) {
    std::visit([&](const auto& change) { state_.apply(time, change); }, record);
    return true;
  };
}

void Event::flush() {
  journal_.flush();
  if (list_) list_->flush();
}

WaitingList& Event::begin_list() {
  if (!list_) list_ = std::make_unique<WaitingList>(store_, id_);
  return *list_;
}

void Event::tell_list(const api::Places& freed) {
  list_->line().note_freed(freed, state_.layout());
}

SeatOwners& Event::seat_owners() const {
  if (!venue_->seat_owners) venue_->seat_owners = std::make_shared<SeatOwners>();
  return *venue_->seat_owners;
}

std::function<api::Manifest()> Event::manifest() const {
  return [layout = venue_->first_layout, additions = venue_->additions, revision = state_.newest(),
          decimals = state_.decimals(), channels = state_.listed_channels()] {
    api::Manifest manifest = api::unpack(layout->packed).value_or(api::Manifest{});
    for (const Bytes& addition : additions) {
      Reader reader(addition);
      extend(manifest, read_stored<api::Addition>(reader, "added places"));
    }
    for (size_t tier = 0; tier < revision.prices.size(); ++tier)
      manifest.tiers[tier].price = revision.prices[tier];
    manifest.terms = revision.terms;
    manifest.channels = channels;
    manifest.decimals = decimals.value_or(manifest.decimals);
    manifest.decimals_assumed &= !decimals;
    return manifest;
  };
}

struct Event::Packing {
  api::Revision revision = 0;
  std::function<api::Manifest()> manifest;
  std::once_flag done;
  Bytes packed;
};

std::function<const Bytes&()> Event::packed_manifest() const {
  if (!venue_->packing || venue_->packing->revision != state_.revision()) {
    venue_->packing = std::make_shared<Packing>();
    venue_->packing->revision = state_.revision();
    venue_->packing->manifest = manifest();
  }
  return [packing = venue_->packing]() -> const Bytes& {
    std::call_once(packing->done,
                   [&] { packing->packed = pack(std::exchange(packing->manifest, {})()); });
    return packing->packed;
  };
}

bool Event::has_room_for(const api::Addition& addition) const {
  size_t bytes = venue_->first_layout->packed.size() + encode(addition).size();
  for (const Bytes& earlier : venue_->additions) bytes += earlier.size();
  return bytes <= api::kMaxGrownManifestBytes;
}

void Event::grow(const api::Addition& addition, const api::Manifest& manifest) {
  venue_->additions.push_back(encode(addition));
  store_.put(state::Key::of_event(id_, kAdditionsTable).add(venue_->additions.size()),
             venue_->additions.back());
  venue_->last_availability = {};
  state_.grow(std::make_shared<const Layout>(manifest, ByteView()));
}

void Event::show_withheld(UnixMs time, const api::Places& freed, ChannelId origin) {
  const Stock& stock = state_.stock();
  api::Places withheld{Stock::where(
      freed.seats, [&](api::SeatNumber seat) { return !stock.is_free(seat, kGeneralSale); })};
  if (freed.standing.count > 0 && !stock.is_on_show(freed.standing.pool, origin))
    withheld.standing = freed.standing;
  if (count_of(withheld) > 0) commit(time, record::Shown{std::move(withheld), true});
}

void Event::leap(UnixMs now, uint64_t offset) {
  numbering_.leap({state_.holds().issued(), state_.orders().count(), journal_.cursor()}, now,
                  offset);
  if (const size_t edits = state_.edits().count(); edits > 0) {
    venue_->edits_at_leaps.resize(numbering_.leaps().size() - 1);
    venue_->edits_at_leaps.push_back(edits);
  }
  save_leaps();
  // A restore of an earlier moment may have made a consumer delete what it had acknowledged.
  std::vector<Bookmark> rewound = bookmarks();
  for (Bookmark& bookmark : rewound) bookmark.count = 0;
  if (!rewound.empty()) set_bookmarks(std::move(rewound));
}

void Event::leap_revisions(UnixMs now) {
  venue_->revision_numbering.leap({state_.revision()}, now);
  save_leaps();
}

void Event::save_leaps() {
  Bytes leaps = encode(numbering_.leaps(), revision_numbering().leaps());
  if (!venue_->edits_at_leaps.empty()) Writer(leaps).put(venue_->edits_at_leaps);
  store_.put(state::Key::of_event(id_, kLeapsTable), leaps);
}

void Event::set_bookmarks(std::vector<Bookmark> bookmarks) {
  venue_->bookmarks = std::move(bookmarks);
  store_.put(state::Key::of_event(id_, kBookmarksTable), encode(venue_->bookmarks));
}

Checksum Event::digest_of_seats() const {
  // Replicas of two releases compare this, so a new field of the totals must stay out of it.
  const api::Availability& totals = state_.stock().totals();
  return checksum_of(
      encode(id_, venue_->first_layout->digest, journal_.cursor(), totals.sale, totals.total,
             totals.sections, totals.tiers, totals.pools, totals.revision, totals.channels),
      checksum_of(state_.stock().states(), list_ ? list_->digest().value : 0).value);
}

Checksum Event::digest() const {
  // The stock follows from the image. It is here so that a wrong derivation shows.
  Bytes bytes = encode(digest_of_seats(), numbering_.leaps(), revision_numbering().leaps(),
                       venue_->additions);
  if (!bookmarks().empty() || !venue_->edits_at_leaps.empty())
    Writer(bytes).put(bookmarks(), venue_->edits_at_leaps);
  return checksum_of(ImageDraft(state_, std::move(bytes)).finish());
}

void Event::move_holds(UnixMs from, UnixMs to, UnixMs now) {
  if (state_.holds().live() == 0) return;
  if (to < from) commit(now, record::Rewound{from - to});
  if (to > from) commit(now, record::Returned{to - from});
}

bool Event::expire_one(UnixMs now) {
  const Slot slot = state_.holds().next_due();
  if (slot == kNoSlot) return false;
  const Hold& hold = state_.holds()[slot];
  const UnixMs deadline = state_.holds().deadline(hold);
  if (deadline > now || (state_.frozen() && !TESSERA_PLANTED("frozen_hold_expires"))) return false;
  commit_freeing(deadline, record::Expired{hold.number, hold.places}, hold.number);
  return true;
}

std::optional<UnixMs> Event::next_expiry(UnixMs now) const {
  const Holds& holds = state_.holds();
  const Slot slot = holds.next_due();
  if (slot == kNoSlot) return std::nullopt;
  const UnixMs of_new_hold = now + state_.newest().terms.hold_ms;
  return state_.frozen() ? of_new_hold : std::min(holds.deadline(holds[slot]), of_new_hold);
}

void Event::consider_image() {
  next_image_check_ = journal_.cursor() + kChangesPerImageCheck;
  const uint64_t weight = state_.image_weight() + journal_.page_count();
  const uint64_t due = kChangesPerImageCheck + kChangesPerImageWeight * weight;
  if (!draft_ && journal_.cursor() - image_cursor_ >= due) begin_image();
  if (draft_ && draft_->step()) finish_image();
}

void Event::begin_image() {
  draft_ = std::make_unique<ImageDraft>(state_, journal_.index());
  image_cursor_ = journal_.cursor();
}

void Event::finish_image() {
  store_.put(state::Key::of_event(id_, kImageTable), std::exchange(draft_, nullptr)->finish());
  journal_.cut(image_cursor_);
}

void Event::save_image() {
  flush();
  begin_image();
  finish_image();
}

}  // namespace tessera::inventory
