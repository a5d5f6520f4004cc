#include "tessera/tickets/inventory/event_state.h"

#include "tessera/base/check.h"
#include "tessera/tickets/api/past_prices.h"
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/tables.h"

namespace tessera::inventory {

using api::SeatState;

EventState::EventState(std::shared_ptr<const Layout> layout)
    : layout_(std::move(layout)), stock_(*layout_) {
  seldom_->shared_revisions = layout_->revisions;
  newest_ = &revisions().back();
}

void EventState::begin_channels() {
  for (const api::Channel& channel : layout_->channels)
    seldom_->channels.set_aside(seldom_->channels.unused_id(), channel, stock_);
}

void EventState::grow(std::shared_ptr<const Layout> layout) {
  stock_ = Stock(*layout, stock_);
  layout_ = std::move(layout);
}

std::shared_ptr<const Revisions> EventState::shared_revisions() const {
  if (!seldom_->shared_revisions)
    seldom_->shared_revisions = std::make_shared<const Revisions>(seldom_->revisions);
  return seldom_->shared_revisions;
}

const Revision& EventState::amendment_at(api::Revision revision) const {
  const auto later = std::ranges::upper_bound(seldom_->amendments, revision);
  return revisions()[later == seldom_->amendments.begin() ? 0 : later[-1]];
}

void EventState::set_revisions(Revisions revisions) {
  seldom_->revisions = std::move(revisions);
  seldom_->shared_revisions = nullptr;
  const api::Revision known = std::exchange(revision_, seldom_->revisions.size() - 1);
  for (api::Revision next = known + 1; next <= revision_; ++next) {
    const Revision& own = seldom_->revisions[next];
    const Revision& before = amendment_at(next);
    if (own.terms != before.terms || (!own.prices.empty() && own.prices != before.prices))
      seldom_->amendments.push_back(next);
  }
  newest_ = &seldom_->revisions.back();
}

void EventState::revise(const api::Terms& terms, std::vector<api::Money> prices) {
  Revision next{holds_.issued(), terms, std::move(prices)};
  if (ties_) ties_->listed_channels.reset();
  if (revision_ == 0) seldom_->revisions = revisions();
  if (api::may_omit_prices(revision_, next.prices.size()) && &amendment_at(revision_) != newest_)
    seldom_->revisions.back().prices = std::vector<api::Money>();
  seldom_->revisions.push_back(std::move(next));
  set_revisions(std::exchange(seldom_->revisions, {}));
}

api::SaleState EventState::sale_at(UnixMs time, UnixMs opens_at, UnixMs closes_at) const {
  if (cancelled()) return api::SaleState::kCancelled;
  if (opens_at == 0) opens_at = newest_->terms.opens_at;
  if (closes_at == 0) closes_at = newest_->terms.closes_at;
  if (time < opens_at) return api::SaleState::kNotOpen;
  if (closes_at != 0 && time >= closes_at) return api::SaleState::kClosed;
  const bool paused = paused_ || (series() != nullptr && series()->own->paused_);
  return paused ? api::SaleState::kPaused : api::SaleState::kOpen;
}

Slot EventState::add_hold(const record::Held& held, UnixMs deadline) {
  stock_.take(held.places, held.channel, SeatState::kHeld);
  if (held.channel != kGeneralSale && held.places.standing.count > 0)
    seldom_->channels.set_origin(held.hold, held.channel);
  const Slot slot = holds_.add(held.hold, deadline);
  Buyer& buyer = buyers_.enter(held.buyer);
  count(buyer, +1, held.places);
  Hold& hold = holds_[slot];
  hold.buyer = held.buyer;
  // A slot is used again, nearly always for one run after another, which spares the general copy.
  if (hold.places.seats.size() == 1 && held.places.seats.size() == 1) [[likely]] {
    hold.places.seats[0] = held.places.seats[0];
  } else {
    hold.places.seats = held.places.seats;
  }
  hold.places.standing = held.places.standing;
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
  if (ties_) [[unlikely]]
    untie(hold.number, fate);
  holds_.end(slot, fate);
}

void EventState::free_hold(Slot slot, Fate fate) {
  const Hold& hold = holds_[slot];
  const ChannelId origin = origin_of(hold.number);
  stock_.give_back(hold.places, origin, SeatState::kHeld);
  if (origin != kGeneralSale) seldom_->channels.forget_origin(hold.number);
  Buyer& buyer = buyers_.at(hold.buyer);
  count(buyer, -1, hold.places);
  end_hold(slot, fate, buyer);
  if (buyer.has_nothing()) buyers_.remove(buyer);
}

void EventState::apply(UnixMs time, const record::Held& held) {
  add_hold(held, time + newest_->terms.hold_ms);
}

void EventState::apply(UnixMs /*time*/, const record::Extended& extended) {
  holds_.extend(live_slot(extended.hold), extended.deadline);
}

void EventState::apply(UnixMs /*time*/, const record::Released& released) {
  const Slot slot = live_slot(released.hold);
  Hold& hold = holds_[slot];
  if (released.places == hold.places) return free_hold(slot, Fate::kReleased);
  stock_.give_back(released.places, origin_of(hold.number), SeatState::kHeld);
  count(buyers_.at(hold.buyer), -1, released.places);
  hold.places = without(hold.places, released.places);
}

void EventState::apply(UnixMs /*time*/, const record::Expired& expired) {
  free_hold(live_slot(expired.hold), Fate::kExpired);
}

void EventState::add_order(UnixMs time, const record::Sold& sold, Buyer& buyer) {
  buyer.newest_order = orders_.add({.hold = sold.hold,
                                    .buyer = buyer.id,
                                    .time = time,
                                    .places = sold.places,
                                    .reference = std::string(sold.reference),
                                    .payload_checksum = sold.payload_checksum,
                                    .payload_size = sold.payload_size,
                                    .older = buyer.newest_order});
  TESSERA_CHECK(buyer.newest_order == sold.order);
}

void EventState::apply(UnixMs time, const record::Sold& sold) {
  const Slot slot = live_slot(sold.hold);
  stock_.sell(sold.places);
  Buyer& buyer = buyers_.at(holds_[slot].buyer);
  add_order(time, sold, buyer);
  end_hold(slot, Fate::kPurchased, buyer);
}

void EventState::note_edit(UnixMs time, OrderNumber number, api::RecordKind kind) {
  const uint64_t step = orders_.count() + edits().count() + 1;
  OrderEdit edit{number, kind, time, step, orders_[number].gone, lineage_of(number).passed};
  if (const Package* package = package_of(orders_[number].hold)) {
    edit.package_parts = package->parts.size();
    edit.package_refunded = package->refunded.amount;
  }
  seldom_->edits.add(std::move(edit));
}

void EventState::apply(UnixMs /*time*/, const record::Refunded& refunded) {
  Order& order = orders_[refunded.order];
  stock_.give_back(refunded.places, origin_of(order.hold), SeatState::kSold);
  count(buyers_.at(order.buyer), -1, refunded.places);
  order.gone = joined(std::move(order.gone), refunded.places);
}

void EventState::apply(UnixMs /*time*/, const record::Blocked& blocked) {
  stock_.set_blocked(blocked.seats, true);
  seldom_->blocks[blocked.seats.first] = {blocked.seats, std::string(blocked.reason)};
}

void EventState::apply(UnixMs /*time*/, const record::Unblocked& unblocked) {
  stock_.set_blocked(unblocked.seats, false);
  const api::SeatNumber end = unblocked.seats.first + unblocked.seats.count;
  for (api::SeatNumber at = unblocked.seats.first; at < end;) {
    const auto covering = std::prev(seldom_->blocks.upper_bound(at));
    const api::BlockedRun old = std::move(covering->second);
    seldom_->blocks.erase(covering);
    for (const api::SeatRun rest : without(api::SeatRuns{old.seats}, {unblocked.seats})) {
      seldom_->blocks[rest.first] = {rest, old.reason};
    }
    at = old.seats.first + old.seats.count;
  }
}

void EventState::apply(UnixMs /*time*/, const record::Paused& paused) { paused_ = paused.paused; }

void EventState::apply(UnixMs /*time*/, const record::Rewound& rewound) {
  shift_holds(-static_cast<int64_t>(rewound.ms));
}

void EventState::apply(UnixMs /*time*/, const record::Returned& returned) {
  shift_holds(static_cast<int64_t>(returned.ms));
}

void EventState::apply(UnixMs time, const record::Reblocked& reblocked) {
  for (const api::SeatRun run : reblocked.seats) {
    reblocked.blocked ? apply(time, record::Blocked{run, reblocked.reason})
                      : apply(time, record::Unblocked{run});
  }
  for (const uint16_t pool : reblocked.pools) {
    stock_.set_pool_blocked(pool, reblocked.blocked);
    seldom_->blocked_pools[pool] = reblocked.reason;
    if (!reblocked.blocked) seldom_->blocked_pools.erase(pool);
  }
}

void EventState::apply(UnixMs /*time*/, const record::Amended& amended) {
  revise(amended.terms, amended.prices);
  if (amended.decimals) seldom_->decimals = amended.decimals;
}

void EventState::apply(UnixMs /*time*/, const record::SetAside& set_aside) {
  seldom_->channels.set_aside(set_aside.id, set_aside.channel, stock_);
  revise(newest_->terms, newest_->prices);
}

void EventState::apply(UnixMs /*time*/, const record::Opened& opened) {
  for (const api::SeatRun run : opened.seats) stock_.set_channel(run, kGeneralSale);
  if (opened.ends) seldom_->channels.end(opened.id, stock_);
  revise(newest_->terms, newest_->prices);
}

void EventState::apply(UnixMs /*time*/, const record::Erased& erased) {
  orders_[erased.order].payload_size = 0;
  orders_[erased.order].payload_checksum = {};
  seldom_->erased.insert(erased.order);
}

void EventState::write_image_end(Writer& image) const {
  image.put(seldom_->blocks.size());
  for (const auto& [first, block] : seldom_->blocks) image.put(block);

  image.put(revisions(), seldom_->blocked_pools.size());
  for (const auto& [pool, reason] : seldom_->blocked_pools)
    image.put(api::BlockedPool{pool, reason});
  image.put(seldom_->erased.size());
  for (const OrderNumber order : seldom_->erased) image.put(order);
  seldom_->channels.write_image(image, stock_, layout_->seat_count);
  const bool tied = ties_ && ties_->size() > 0;
  const bool goes_on = tied || edits().count() > 0;
  if (seldom_->decimals || goes_on) image.put(seldom_->decimals);
  if (goes_on) image.put(edits().singles());
  if (tied) ties_->write_image(image);
  if (cancelled()) image.put(edits().cancellation());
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
            [](const SavedHold& a, const SavedHold& b) { return a.hold < b.hold; });
  for (const SavedHold& saved : holds) {
    const Slot slot = add_hold({saved.hold, saved.buyer, saved.places}, saved.first_deadline);
    if (saved.extended_ms > 0) holds_.extend(slot, saved.first_deadline + saved.extended_ms);
  }
  for (Order& order : orders) {
    const api::Places kept = without(order.places, order.gone);
    stock_.take(kept, kGeneralSale, SeatState::kSold);
    Buyer& buyer = buyers_.enter(order.buyer);
    count(buyer, +1, kept);
    buyer.newest_order = orders_.add(std::move(order));
  }
  for (const api::BlockedRun& block : blocks) apply(0, record::Blocked{block.seats, block.reason});
  if (image.done()) return;  // Format 1 ends here.

  Revisions revisions;
  std::vector<api::BlockedPool> pools;
  std::vector<OrderNumber> erased;
  expect_intact(image.get(revisions, pools, erased) && !revisions.empty(), "an event's image");
  if (revisions.size() > 1) set_revisions(std::move(revisions));
  for (const auto& [pool, reason] : pools) apply(0, record::Reblocked{true, {}, {pool}, reason});
  seldom_->erased.insert(erased.begin(), erased.end());
  seldom_->channels.read_image(image, stock_);
  expect_intact(image.done() || image.get(seldom_->decimals), "an event's image");
  if (image.done()) return;
  for (OrderEdit& edit : read_stored<std::vector<OrderEdit>>(image, "an event's image"))
    seldom_->edits.add(std::move(edit));
  if (!image.done()) ties().read_image(image);
  if (cancelled()) seldom_->edits.end_with(read_stored<Cancellation>(image, "an event's image"));
}

size_t EventState::image_weight() const {
  constexpr size_t kFatesPerHold = 64;  // They take as many bytes as one live hold.
  constexpr size_t kSeatsPerHold = 16;  // Listing the channels' seats looks at every one.
  return holds_.live() + orders_.count() + edits().count() + seldom_->blocks.size() +
         holds_.issued() / kFatesPerHold + revision_ + (ties_ ? ties_->size() : 0) +
         (seldom_->channels.by_name().empty() ? 0 : layout_->seat_count / kSeatsPerHold);
}

}  // namespace tessera::inventory
