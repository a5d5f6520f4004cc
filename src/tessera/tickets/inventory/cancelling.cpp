// Cancelling an event. Its whole group waits for this one request, so the orders are refunded in
// bulk: the seats and the buyers are each visited once, in the order in which they lie in memory.
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/tied_writes.h"

namespace tessera::inventory {

void EventState::apply(UnixMs time, const record::Cancelled& /*cancelled*/) {
  ties().cancelled = true;
  Cancellation refunds{time, orders_.count() + edits().count()};
  refunds.orders.reserve(orders_.count());
  for (OrderNumber number = 1; number <= orders_.count(); ++number) {
    Order& order = orders_[number];
    const uint64_t gone = count_of(order.gone);
    if (gone == count_of(order.places)) continue;
    refunds.orders.push_back(number);
    if (gone > 0) refunds.partly_gone.push_back({number, order.gone, lineage_of(number).passed});
    if (order.places.standing.count > order.gone.standing.count) {
      api::Standing kept = order.places.standing;
      kept.count -= order.gone.standing.count;
      stock_.give_back({.standing = kept}, origin_of(order.hold), api::SeatState::kSold);
    }
    order.gone = order.places;
  }
  seldom_->edits.end_with(std::move(refunds));
  stock_.give_back_sold_seats();
  buyers_.for_each([&](Buyer& buyer) {
    if (buyer.newest_order == 0) return;
    int64_t held = 0;
    for (Slot slot = buyer.newest_hold; slot != kNoSlot; slot = holds_[slot].older)
      held += static_cast<int64_t>(count_of(holds_[slot].places));
    count(buyer, held - buyer.places);
  });
}

api::Result TiedWrite::run(api::CancelEvent& /*command*/) {
  if (api::is_series(event_.id())) return api::Status::kInvalid;
  if (event_.state().cancelled()) return api::Refunded{};
  event_.commit(now_, record::Cancelled{});
  release_packages();
  std::vector<HoldNumber> live;
  event_.state().holds().for_each([&](const Hold& hold) { live.push_back(hold.number); });
  for (const HoldNumber hold : live)
    event_.commit_freeing(now_, record::Released{hold, places_in(event_, hold)}, hold);
  return report_cancelled_orders();
}

api::Refunded TiedWrite::report_cancelled_orders() {
  const EventState& state = event_.state();
  const Cancellation& refunds = state.edits().cancellation();
  auto partly_gone = refunds.partly_gone.begin();
  api::Refunded sum;
  for (const OrderNumber number : refunds.orders) {
    const Order& order = state.orders()[number];
    record::ShownRefund shown{number, order.places, state.revision_of(order.hold)};
    if (partly_gone != refunds.partly_gone.end() && partly_gone->order == number)
      shown.places = without(order.places, partly_gone++->gone);
    event_.commit_freeing(now_, shown, order.hold);
    const api::Refunded one{static_cast<uint32_t>(count_of(shown.places)),
                            state.price_of(shown.places, order.hold)};
    if (const api::OrderId package = state.lineage_of(number).package; package != 0)
      repack(package, {.refunded = one});
    sum = {sum.places + one.places, sum.amount + one.amount};
  }
  return sum;
}

}  // namespace tessera::inventory
