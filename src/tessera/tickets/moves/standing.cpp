#include "tessera/tickets/moves/standing.h"

#include "tessera/base/codec.h"
#include "tessera/base/hooks.h"
#include "tessera/tickets/moves/stored.h"

namespace tessera::moves {
namespace {

using state::Key;

}  // namespace

Standing::Standing(state::Store& store, GroupId group) : store_(store), group_(group) {
  const std::shared_ptr<const state::View> view = store.view();
  if (const auto saved = view->get(Key::global(kOwnTable))) own_ = decode_stored<Own>(*saved);
  waits_ = view->get(Key::global(kWaitingTable)).has_value();
  if (const auto saved = view->get(Key::global(kFirstWaitingTable)))
    first_waiting_ = decode_stored<GroupId>(*saved);
  if (const auto saved = view->get(Key::global(kNotedTable)))
    noted_ = decode_stored<std::vector<GroupId>>(*saved);
}

void Standing::save_own() { store_.put(Key::global(kOwnTable), encode(own_)); }

void Standing::set_waiting(bool waits) {
  if (std::exchange(waits_, waits) == waits) return;
  waits ? store_.put(Key::global(kWaitingTable), {}) : store_.erase(Key::global(kWaitingTable));
}

void Standing::note_waiting_from(GroupId group) {
  if (must_enlist(group)) return;
  first_waiting_ = group;
  store_.put(Key::global(kFirstWaitingTable), encode(group));
}

void Standing::note(GroupId group) {
  if (was_noted(group)) return;
  noted_.push_back(group);
  store_.put(Key::global(kNotedTable), encode(noted_));
}

bool Standing::keeps_departed(UnixMs now) const {
  return !TESSERA_PLANTED("backup_keeps_nothing") &&
         std::ranges::any_of(own_.leases,
                             [&](const Lease& lease) { return now - lease.from < lease.for_ms; });
}

void Standing::learn(const api::GroupNames& names) {
  if (std::ranges::count(own_.groups, names) > 0) return;
  std::erase_if(own_.groups, [&](const auto& known) { return known.group == names.group; });
  own_.groups.push_back(names);
  save_own();
}

void Standing::admit(api::EventId event, Residence& residence, Stamp last, Stamp now) {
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

std::vector<api::Arrival> Standing::read_arrivals(const state::View& view, uint64_t after) {
  return read_numbered<api::Arrival>(view, kArrivalsTable, after);
}

void Standing::rewind(uint64_t ms) {
  if (own_.leases.empty()) return;
  for (Lease& lease : own_.leases) lease.from -= ms;
  save_own();
}

Checksum Standing::digest() const {
  return {checksum_of(encode(own_)).value + (waits_ ? 1 : 0) +
          uint64_t{2} * first_waiting_.value_or(0) +
          (noted_.empty() ? 0 : checksum_of(encode(noted_)).value)};
}

}  // namespace tessera::moves
