#include "tessera/tickets/tenants/show.h"

#include "tessera/base/hooks.h"
#include "tessera/tickets/tenants/tenant.h"

namespace tessera::tenants {
namespace {

using inventory::Presence;

state::Key presence_key(api::EventId id) {
  return state::Key::global(inventory::kEventsTable).add(id);
}

}  // namespace

// It is swept at least once, so that one which never comes to hold anything is let go.
Show::Show(Lane& lane, api::EventId id) : lane_(&lane), results_(lane.recorder, id) {
  enlist(unswept_, lane.unswept);
}

Show::Seats Show::load_seats(state::Store& store, inventory::Layouts& layouts,
                             const state::View& view, api::EventId id) {
  const state::Key manifest = state::Key::of_event(id, inventory::kManifestTable);
  std::shared_ptr<const inventory::Layout> layout =
      layouts.get(inventory::get_stored(view, manifest, "a lost manifest"), /*stored=*/true);
  inventory::expect_intact(layout != nullptr, "a manifest");
  auto seats = std::make_unique<inventory::Event>(store, id, std::move(layout));
  seats->load(view);
  return seats;
}

inventory::Event& Turn::create(std::shared_ptr<const inventory::Layout> layout) {
  show_.set_seats(
      std::make_unique<inventory::Event>(show_.lane_->store, show_.id(), std::move(layout)));
  show_.seats_->create();
  show_.results_.let_keys_wait();
  tenant_.link(show_);
  show_.save_presence(Presence::kLive);
  return *show_.seats_;
}

void Show::set_seats(Seats seats) {
  if (!api::is_date(id())) lane_->events += (seats ? 1 : 0) - (seats_ ? 1 : 0);
  seats_ = std::move(seats);
}

void Show::drop() {
  set_seats(nullptr);
  dormant_ = false;
  alarm_.reset();
  set_round(std::nullopt);
  copying_ = nullptr;
  lane_->store.drop_event(id());
  lane_->store.erase(presence_key(id()));
  results_.forget();
}

void Show::archive() {
  drop();
  archived_ = true;
  save_presence(Presence::kArchived);
}

void Show::put_to_sleep() {
  dormant_ = true;
  set_round(std::nullopt);
  save_presence(seats_ || !api::is_date(id()) ? Presence::kDormant : Presence::kComing);
}

void Show::wake(Waking waking) {
  const auto [was, now, ages_from] = waking;
  dormant_ = false;
  if (!seats_) return lane_->store.erase(presence_key(id()));
  save_presence(Presence::kLive);
  results_.let_keys_wait();
  seats_->move_holds(was, ages_from, now);
  if (now < ages_from) seats_->move_holds(ages_from, now, now);
  while (seats_->expire_one(now)) {
  }
  alarm_.reset();
  tend(now);
}

std::optional<Round> Show::ship(inventory::CopyStage stage, api::Rate rate,
                                std::optional<Complete> complete) {
  const std::optional<inventory::CopyUpdate> update =
      seats_ ? copying().sent.advance(*seats_, stage) : inventory::CopyMark::without_seats(stage);
  // One view for both, since a checkpoint may end at any moment.
  const std::shared_ptr<const state::View> view = lane_->store.view();
  std::optional<results::Trail> trail =
      stage == inventory::CopyStage::kBulk ? results_.start_trail(view) : results_.take_trail();
  if (!update || !trail) return std::nullopt;
  if (complete && TESSERA_PLANTED("last_results_left")) trail = results::Trail(lane_->store.pool());
  return Round(id(), view, *update, stage, std::move(*trail), rate, complete);
}

// Group 0 stores its refusals for an event that it has not heard of, if the birthplace is closed.
// Should that event arrive after all, its own bundles come under the same numbers.
void Show::clear_for_copy() {
  if (results_.has_bundles()) drop();
}

Chore Show::receive(const Item& item) {
  if (const auto* pair = std::get_if<Pair>(&item); pair != nullptr && seats_) {
    inventory::follow_copy(*seats_, pair->suffix, pair->value);
    enlist(unsaved_, lane_->unsaved);
  } else if (pair != nullptr) {
    lane_->store.put(state::Key::whole_event(id()).add(pair->suffix), pair->value);
    results_.note_copied(pair->suffix, pair->value);
    if (pair->suffix.front() == inventory::kListTable)
      copying().large |=
          state::number_in(ByteView(pair->suffix).subspan(1)) > inventory::kLargeListRecords;
    if (pair->suffix.front() != inventory::kImageTable) return nullptr;
    begin_load();
    copying_->large |= pair->value.size() > inventory::kLargeImageBytes;
    return [loading = copying_->loading] { loading.wait(); };
  } else if (const auto* gone = std::get_if<Gone>(&item)) {
    inventory::erase_in_copy(lane_->store, id(), gone->suffix);
  } else if (const auto* streak = std::get_if<results::Streak>(&item)) {
    results_.adopt(*streak);
    enlist(unswept_, lane_->unswept);
  } else if (std::holds_alternative<Whole>(item)) {
    if (!copying().loaded) begin_load();
    copying_->loading.get();
    set_seats(std::move(*copying_->loaded));
    put_to_sleep();
    copying_ = nullptr;
  }
  return nullptr;
}

Chore Show::long_load() const {
  if (!copying_ || !copying_->loaded || !copying_->large) return nullptr;
  return [loading = copying_->loading] { loading.wait(); };
}

void Show::begin_load() {
  copying().loaded = std::make_shared<Seats>();
  copying_->loading = std::async(
      std::launch::deferred,
      [&store = lane_->store, layouts = lane_->layouts, view = lane_->store.view(), event = id(),
       loaded = copying_->loaded] { *loaded = load_seats(store, *layouts, *view, event); });
}

Show::Copying& Show::copying() {
  if (!copying_) copying_ = std::make_unique<Copying>();
  return *copying_;
}

void Show::stop_copying() {
  copying_ = nullptr;
  results_.stop_trail();
}

void Show::set_alarm(UnixMs time) {
  alarm_ = time;
  lane_->alarms.emplace(time, id());
}

void Show::save_presence(Presence presence) {
  lane_->store.put(presence_key(id()), encode(presence));
}

}  // namespace tessera::tenants
