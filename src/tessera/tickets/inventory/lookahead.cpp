#include "tessera/tickets/inventory/lookahead.h"

#include "tessera/base/prefetch.h"

namespace tessera::inventory {

void Lookahead::add(const Event& event, api::EventId id, const api::Command& command) {
  prefetch(&event, sizeof event);
  if (const auto* best = std::get_if<api::HoldBest>(&command)) {
    const bool whole = !best->section && !best->tier && best->count <= api::kMaxParty;
    openings_.push_back({.event = &event, .buyer = best->buyer, .party = whole ? best->count : 0U});
  } else if (const auto* named = std::get_if<api::HoldSeats>(&command)) {
    if (!named->seats.empty()) openings_.push_back({&event, named->buyer, named->seats[0].first});
  } else if (const auto* standing = std::get_if<api::HoldStanding>(&command)) {
    openings_.push_back({&event, standing->buyer});
  } else if (const auto* release = std::get_if<api::Release>(&command)) {
    closings_.push_back({&event});
    holds_.push_back({id, release->hold.value});
  } else if (const auto* purchase = std::get_if<api::Purchase>(&command)) {
    closings_.push_back({&event, 0, true, Orders::hash_of(purchase->reference)});
    holds_.push_back({id, purchase->hold.value});
  }
}

void Lookahead::add_expiry(const Event& event) {
  prefetch(&event, sizeof event);
  closings_.push_back({&event});
}

void Lookahead::start(Opening& opening) {
  const EventState& state = opening.event->state();
  if (opening.party > state.stock().free_seats().count()) return;
  if (opening.seat && *opening.seat < state.layout().seat_count) {
    state.stock().prefetch_seat(*opening.seat);
  }
  if (opening.party > 0) opening.search = state.stock().free_seats().start_search(opening.party);
  state.buyers().prefetch_place(opening.buyer);
  state.holds().prefetch_add();
  opening.event->journal().prefetch_append();
}

void Lookahead::start(Closing& closing) {
  const EventState& state = closing.event->state();
  closing.number = closing.number == 0
                       ? state.holds().oldest_queued()
                       : closing.event->numbering().count_of(Numbering::kHolds, closing.number);
  state.holds().prefetch_find(closing.number);
  if (closing.purchase) state.orders().prefetch_add(closing.number, closing.reference_hash);
  closing.event->journal().prefetch_append();
}

void Lookahead::fetch_hold(Closing& closing) {
  const Holds& holds = closing.event->state().holds();
  closing.slot = holds.find(closing.number);
  if (closing.slot != kNoSlot) prefetch(&holds[closing.slot]);
}

void Lookahead::finish(const Closing& closing) {
  if (closing.slot == kNoSlot) return;
  const EventState& state = closing.event->state();
  const Hold& hold = state.holds()[closing.slot];
  state.buyers().prefetch_place(hold.buyer);
  for (const Slot neighbour : {hold.older, hold.newer}) {
    if (neighbour != kNoSlot) prefetch(&state.holds()[neighbour]);
  }
  if (!hold.places.seats.empty()) state.stock().prefetch_seat(hold.places.seats[0].first);
}

// Takes every search one level down, and keeps those that have further to go.
void Lookahead::search() {
  std::erase_if(openings_, [](Opening& opening) {
    if (opening.search.wanted == 0) return true;
    const Stock& stock = opening.event->state().stock();
    const std::optional<api::SeatNumber> near = stock.free_seats().step_search(opening.search);
    if (near) stock.prefetch_seat(*near);
    return near.has_value();
  });
}

void Lookahead::run() {
  cipher_.decipher(holds_);
  for (size_t i = 0; i < holds_.size(); ++i) closings_[i].number = holds_[i].value;
  holds_.clear();
  for (Closing& closing : closings_) start(closing);
  for (Opening& opening : openings_) start(opening);
  for (Closing& closing : closings_) fetch_hold(closing);
  search();
  search();
  for (const Closing& closing : closings_) finish(closing);
  while (!openings_.empty()) search();
  closings_.clear();
}

}  // namespace tessera::inventory
