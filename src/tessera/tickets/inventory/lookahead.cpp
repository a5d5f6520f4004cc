#include "tessera/tickets/inventory/lookahead.h"

#include "tessera/base/prefetch.h"
#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::inventory {
namespace {

void prefetch_buyer(const EventState& state, api::BuyerId buyer) {
  state.buyers().prefetch_place(buyer);
  if (const Series* series = state.series()) series->prefetch_buyer(buyer);
}

void prefetch_grant(const Event& event, api::BuyerId buyer) {
  prefetch_buyer(event.state(), buyer);
  event.state().holds().prefetch_add();
  event.journal().prefetch_append();
}

}  // namespace

void Lookahead::add(const Event& event, api::EventId /*id*/, const api::HoldBest& best) {
  const bool whole = !best.section && !best.tier && best.count <= api::kMaxParty;
  openings_.push_back({.event = &event, .buyer = best.buyer, .party = whole ? best.count : 0U});
}

void Lookahead::add(const Event& event, api::EventId /*id*/, const api::HoldSeats& named) {
  if (!named.seats.empty()) claims_.push_back({&event, named.buyer, named.seats[0].first});
}

void Lookahead::add(const Event& event, api::EventId /*id*/, const api::HoldStanding& standing) {
  openings_.push_back({&event, standing.buyer});
}

void Lookahead::add(const Event& event, api::EventId id, const api::Release& release) {
  closings_.push_back({&event});
  holds_.push_back({id, release.hold.value});
}

void Lookahead::add(const Event& event, api::EventId id, const api::Purchase& purchase) {
  closings_.push_back({&event, 0, true, Orders::hash_of(purchase.reference)});
  holds_.push_back({id, purchase.hold.value});
}

void Lookahead::add(const Event& event, api::EventId id, const api::HoldPackage& package) {
  if (!api::is_series(id)) return;
  for (const api::Wish& wish : package.parts) {
    const Event* date = event.state().series()->near_to(api::date_of(wish.event));
    const uint32_t party = wish.best && wish.best->count <= api::kMaxParty ? wish.best->count : 0;
    if (date != nullptr)
      openings_.push_back({.event = date, .buyer = package.buyer, .party = party});
  }
}

void Lookahead::add(const Event& event, api::EventId /*id*/, const api::JoinList& join) {
  joins_.emplace_back(&event, join.buyer);
}

void Lookahead::add_parts(const EventState& series, HoldNumber hold) {
  const Package* package = series.package_of(hold);
  if (package == nullptr) return;
  for (const Package::Part& part : package->parts) {
    const Event* date = series.series()->near_to(part.date);
    if (date != nullptr)
      closings_.push_back({date, date->numbering().number_of(Numbering::kHolds, part.hold)});
  }
}

void Lookahead::add_expiry(const Event& event) {
  prefetch(&event, sizeof event);
  expiring_.push_back(&event);
}

void Lookahead::run_expiries(UnixMs now, size_t each) {
  for (const Event* event : expiring_) {
    const Holds& holds = event->state().holds();
    holds.prefetch_find(holds.oldest_queued());
    event->journal().prefetch_append();
  }
  for (const Event* event : expiring_) {
    const Holds& holds = event->state().holds();
    holds.for_oldest(each, [&](Slot slot) {
      prefetch(&holds[slot]);
      closings_.push_back({.event = event, .slot = slot});
    });
  }
  for (const Closing& closing : closings_) {
    const Holds& holds = closing.event->state().holds();
    if (holds.deadline(holds[closing.slot]) <= now) finish(closing);
  }
  expiring_.clear();
  closings_.clear();
}

void Lookahead::start(Opening& opening) {
  const FreeSeats& free = opening.event->state().stock().free_seats();
  if (opening.party > free.count()) return void(opening.party = 0);
  free.prefetch_index();
  prefetch_grant(*opening.event, opening.buyer);
}

void Lookahead::finish(const Opening& opening) {
  const Stock& stock = opening.event->state().stock();
  if (const auto strip = stock.free_seats().guess_strip(opening.party))
    stock.prefetch_strip(*strip);
}

void Lookahead::start(const Claim& claim) {
  const EventState& state = claim.event->state();
  if (claim.seat < state.layout().seat_count) state.stock().prefetch_state(claim.seat);
}

void Lookahead::finish(const Claim& claim) {
  const EventState& state = claim.event->state();
  if (claim.seat >= state.layout().seat_count || state.stock().is_taken(claim.seat)) return;
  state.stock().prefetch_seat(claim.seat);
  prefetch_grant(*claim.event, claim.buyer);
}

void Lookahead::start(Closing& closing) {
  const EventState& state = closing.event->state();
  closing.number = closing.event->numbering().count_of(Numbering::kHolds, closing.number);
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
  prefetch_buyer(state, hold.buyer);
  for (const Slot neighbour : {hold.older, hold.newer}) {
    if (neighbour != kNoSlot) prefetch(&state.holds()[neighbour]);
  }
  if (!hold.places.seats.empty()) state.stock().prefetch_seat(hold.places.seats[0].first);
}

[[gnu::noinline]] void Lookahead::start() {
  cipher_.decipher(holds_);
  for (size_t i = 0; i < holds_.size(); ++i) closings_[i].number = holds_[i].value;
  holds_.clear();
  for (const auto& [event, buyer] : joins_) {
    if (event->list() != nullptr) event->list()->line().entries().prefetch_find(buyer);
    prefetch_buyer(event->state(), buyer);
  }
  joins_.clear();
  for (size_t i = 0; i < closings_.size(); ++i) {  // It may grow.
    start(closings_[i]);
    if (api::is_series(closings_[i].event->id())) [[unlikely]]
      add_parts(closings_[i].event->state(), closings_[i].number);
  }
  for (const Claim& claim : claims_) start(claim);
  for (Opening& opening : openings_) start(opening);
}

[[gnu::noinline]] void Lookahead::go_on() {
  for (Closing& closing : closings_) fetch_hold(closing);
  for (const Opening& opening : openings_)
    opening.event->state().stock().free_seats().prefetch_guess(opening.party);
  for (const Claim& claim : claims_) finish(claim);
}

[[gnu::noinline]] void Lookahead::finish() {
  for (const Closing& closing : closings_) finish(closing);
  for (const Opening& opening : openings_) finish(opening);
  openings_.clear();
  claims_.clear();
  closings_.clear();
}

}  // namespace tessera::inventory
