#include "tessera/inventory/event_state.h"

#include "tessera/base/check.h"
#include "tessera/inventory/runs.h"
#include "tessera/inventory/tables.h"

namespace tessera::inventory {
namespace {

using api::SeatState;

struct SavedHold {
  record::Held held;
  UnixMs first_deadline = 0;
  uint64_t extended_ms = 0;
};

}  // namespace

EventState::EventState(std::shared_ptr<const Layout> layout)
    : layout_(std::move(layout)), stock_(*layout_) {}

api::SaleState EventState::sale_at(UnixMs time) const {
  const api::Terms& terms = layout_->terms;
  if (time < terms.opens_at) return api::SaleState::kNotOpen;
  if (terms.closes_at != 0 && time >= terms.closes_at) return api::SaleState::kClosed;
  return paused_ ? api::SaleState::kPaused : api::SaleState::kOpen;
}

Slot EventState::add_hold(const record::Held& held, UnixMs deadline) {
  stock_.move(held.places, SeatState::kFree, SeatState::kHeld);
  const Slot slot = holds_.add(held.hold, deadline);
  Buyer& buyer = buyers_.enter(held.buyer);
  buyer.places += count_of(held.places);
  Hold& hold = holds_[slot];
  hold.buyer = held.buyer;
  hold.places = held.places;
  hold.newer = kNoSlot;
  hold.older = std::exchange(buyer.newest_hold, slot);
  if (hold.older != kNoSlot) holds_[hold.older].newer = slot;
  return slot;
}

Slot EventState::live_slot(HoldNumber number) const {
  const Slot slot = holds_.find(number);
  TESSERA_CHECK(slot != kNoSlot);
  return slot;
}

void EventState::end_hold(Slot slot, Fate fate, Buyer& buyer) {
  const Hold& hold = holds_[slot];
  if (hold.older != kNoSlot) holds_[hold.older].newer = hold.newer;
  (hold.newer == kNoSlot ? buyer.newest_hold : holds_[hold.newer].older) = hold.older;
  holds_.end(slot, fate);
}

void EventState::free_hold(Slot slot, Fate fate) {
  const Hold& hold = holds_[slot];
  stock_.move(hold.places, SeatState::kHeld, SeatState::kFree);
  Buyer& buyer = buyers_.at(hold.buyer);
  buyer.places -= count_of(hold.places);
  end_hold(slot, fate, buyer);
  if (buyer.has_nothing()) buyers_.remove(buyer);
}

void EventState::apply(UnixMs time, const record::Held& held) {
  add_hold(held, time + layout_->terms.hold_ms);
}

void EventState::apply(UnixMs /*time*/, const record::Extended& extended) {
  holds_.extend(live_slot(extended.hold), extended.deadline);
}

void EventState::apply(UnixMs /*time*/, const record::Released& released) {
  const Slot slot = live_slot(released.hold);
  Hold& hold = holds_[slot];
  if (released.places == hold.places) return free_hold(slot, Fate::kReleased);
  stock_.move(released.places, SeatState::kHeld, SeatState::kFree);
  buyers_.at(hold.buyer).places -= count_of(released.places);
  hold.places = without(hold.places, released.places);
}

void EventState::apply(UnixMs /*time*/, const record::Expired& expired) {
  free_hold(live_slot(expired.hold), Fate::kExpired);
}

void EventState::apply(UnixMs time, const record::Sold& sold) {
  const Slot slot = live_slot(sold.hold);
  const api::BuyerId owner = holds_[slot].buyer;
  stock_.move(sold.places, SeatState::kHeld, SeatState::kSold);
  Buyer& buyer = buyers_.at(owner);
  buyer.newest_order = orders_.add({.hold = sold.hold,
                                    .buyer = owner,
                                    .time = time,
                                    .places = sold.places,
                                    .reference = std::string(sold.reference),
                                    .payload_checksum = sold.payload_checksum,
                                    .payload_size = sold.payload_size,
                                    .older = buyer.newest_order});
  TESSERA_CHECK(buyer.newest_order == sold.order);
  end_hold(slot, Fate::kPurchased, buyer);
}

void EventState::apply(UnixMs /*time*/, const record::Refunded& refunded) {
  Order& order = orders_[refunded.order];
  stock_.move(refunded.places, SeatState::kSold, SeatState::kFree);
  buyers_.at(order.buyer).places -= count_of(refunded.places);
  order.refunded = joined(std::move(order.refunded), refunded.places);
}

void EventState::apply(UnixMs /*time*/, const record::Blocked& blocked) {
  stock_.move({{blocked.seats}}, SeatState::kFree, SeatState::kBlocked);
  blocks_[blocked.seats.first] = {blocked.seats, std::string(blocked.reason)};
}

void EventState::apply(UnixMs /*time*/, const record::Unblocked& unblocked) {
  stock_.move({{unblocked.seats}}, SeatState::kBlocked, SeatState::kFree);
  const api::SeatNumber end = unblocked.seats.first + unblocked.seats.count;
  for (api::SeatNumber at = unblocked.seats.first; at < end;) {
    const auto covering = std::prev(blocks_.upper_bound(at));
    const api::BlockedRun old = std::move(covering->second);
    blocks_.erase(covering);
    for (const api::SeatRun rest : without(api::SeatRuns{old.seats}, {unblocked.seats})) {
      blocks_[rest.first] = {rest, old.reason};
    }
    at = old.seats.first + old.seats.count;
  }
}

void EventState::apply(UnixMs /*time*/, const record::Paused& paused) { paused_ = paused.paused; }

void EventState::apply(UnixMs /*time*/, const record::Rewound& rewound) {
  holds_.rewind(rewound.ms);
}

void EventState::write_image(Writer& image) const {
  image.put(paused_, holds_.issued(), holds_.fates(), holds_.live());
  holds_.for_each([&](const Hold& hold) {
    const UnixMs first = holds_.first_deadline(hold);
    image.put(SavedHold{{hold.number, hold.buyer, hold.places}, first, hold.deadline - first});
  });
  image.put(orders_.count());
  for (OrderNumber id = 1; id <= orders_.count(); ++id) image.put(orders_[id]);
  image.put(blocks_.size());
  for (const auto& [first, block] : blocks_) image.put(block);
}

void EventState::read_image(Reader& image) {
  HoldNumber issued = 0;
  Bytes fates;
  std::vector<SavedHold> holds;
  std::vector<Order> orders;
  std::vector<api::BlockedRun> blocks;
  expect_intact(image.get(paused_, issued, fates, holds, orders, blocks), "an event's image");

  holds_ = Holds(issued, std::move(fates));
  std::sort(holds.begin(), holds.end(),
            [](const SavedHold& a, const SavedHold& b) { return a.held.hold < b.held.hold; });
  for (const SavedHold& saved : holds) {
    const Slot slot = add_hold(saved.held, saved.first_deadline);
    if (saved.extended_ms > 0) holds_.extend(slot, saved.first_deadline + saved.extended_ms);
  }
  for (Order& order : orders) {
    const api::Places kept = without(order.places, order.refunded);
    stock_.move(kept, SeatState::kFree, SeatState::kSold);
    Buyer& buyer = buyers_.enter(order.buyer);
    buyer.places += count_of(kept);
    buyer.newest_order = orders_.add(std::move(order));
  }
  for (const api::BlockedRun& block : blocks) apply(0, record::Blocked{block.seats, block.reason});
}

size_t EventState::image_weight() const {
  constexpr size_t kFatesPerHold = 64;  // They take as many bytes as one live hold.
  return holds_.live() + orders_.count() + blocks_.size() + holds_.issued() / kFatesPerHold;
}

}  // namespace tessera::inventory
