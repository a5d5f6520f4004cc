#include "tessera/tickets/moves/residences.h"

#include "tessera/base/check.h"
#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"
#include "tessera/tickets/moves/stored.h"

namespace tessera::moves {
namespace {

using state::Key;

}  // namespace

Residences::Residences(state::Store& store, GroupId group) : store_(store), group_(group) {
  const std::shared_ptr<const state::View> view = store.view();
  if (const auto saved = view->get(Key::global(kOwnTable))) own_ = decode_stored<Own>(*saved);
  waits_ = view->get(Key::global(kWaitingTable)).has_value();
  view->scan(Key::global(kResidencesTable), {}, [&](ByteView id, ByteView value) {
    const api::EventId event = state::number_in(id);
    index(event, all_[event] = decode_stored<Residence>(value));
    return true;
  });
}

Residence Residences::get(api::EventId event) const {
  if (const Residence* found = find(event)) return *found;
  const GroupId birthplace = api::group_of(event);
  return {.stay = birthplace == group_ ? Stay::kHere : Stay::kAway, .peer = birthplace};
}

void Residences::index(api::EventId event, const Residence& residence) {
  if (residence.bound_for || residence.stay == Stay::kArriving) {
    in_transit_.insert(event);
  } else {
    in_transit_.erase(event);
  }
}

void Residences::put(api::EventId event, Residence residence) {
  if (const Residence* before = find(event); before != nullptr && !first_rules()) {
    TESSERA_CHECK(residence.epoch >= before->epoch);
    residence.entered = std::max(residence.entered, before->entered);
  }
  store_.put(Key::global(kResidencesTable).add(event), encode(residence));
  index(event, all_[event] = std::move(residence));
}

void Residences::save_own() { store_.put(Key::global(kOwnTable), encode(own_)); }

void Residences::set_waiting(bool waits) {
  if (std::exchange(waits_, waits) == waits) return;
  waits ? store_.put(Key::global(kWaitingTable), {}) : store_.erase(Key::global(kWaitingTable));
}

bool Residences::keeps_departed(UnixMs now) const {
  return !TESSERA_PLANTED("backup_keeps_nothing") &&
         std::ranges::any_of(own_.leases,
                             [&](const Lease& lease) { return now - lease.from < lease.for_ms; });
}

void Residences::learn(const api::GroupNames& names) {
  if (std::ranges::count(own_.groups, names) > 0) return;
  std::erase_if(own_.groups, [&](const auto& known) { return known.group == names.group; });
  own_.groups.push_back(names);
  save_own();
}

void Residences::admit(api::EventId event, Residence& residence, Stamp last, Stamp now) {
  // Whole entries, so that a position still tells its place in one.
  const Position next_entry = (last.position | kAfterEntry) + 1;
  const Position this_entry = now.position & ~Position{kAfterEntry};
  residence.stay = Stay::kHere;
  residence.lead =
      TESSERA_PLANTED("no_position_lead") ? 0 : next_entry - std::min(next_entry, this_entry);
  residence.floor = TESSERA_PLANTED("no_time_floor") ? 0 : last.time;
  residence.entered = residence.epoch;
  residence.arrival = ++own_.arrivals;
  const api::Arrival arrival{.number = residence.arrival,
                             .event = event,
                             .from = residence.peer,
                             .to = group_,
                             .first = now.position + residence.lead,
                             .lead = residence.lead,
                             .floor = residence.floor,
                             .began = std::exchange(residence.since, now.time),
                             .ended = now.time,
                             .bytes = residence.bytes};
  put_numbered(store_, kArrivalsTable, arrival, kArrivalsKept);
  save_own();
}

std::vector<api::Arrival> Residences::read_arrivals(const state::View& view, uint64_t after) {
  return read_numbered<api::Arrival>(view, kArrivalsTable, after);
}

void Residences::rewind(uint64_t ms, UnixMs now) {
  for (const auto& [event, residence] : all_) {
    if (residence.floor <= now) continue;
    Residence moved = residence;
    moved.floor -= ms;
    put(event, std::move(moved));
  }
  if (own_.leases.empty()) return;
  for (Lease& lease : own_.leases) lease.from -= ms;
  save_own();
}

void Residences::skip(uint64_t ms) {
  for (const auto& [event, residence] : all_) {
    if (residence.stay != Stay::kFrozen) continue;
    Residence moved = residence;
    moved.skipped_ms += ms;
    put(event, std::move(moved));
  }
}

Checksum Residences::digest() const {
  uint64_t sum = checksum_of(encode(own_)).value + (waits_ ? 1 : 0);
  for (const auto& [event, residence] : all_) sum += checksum_of(encode(event, residence)).value;
  return {sum};
}

}  // namespace tessera::moves
