#include "tessera/tickets/api/seen.h"
#include "tickets/inventory/model.h"

namespace tessera::inventory {

using namespace api;

namespace {

void add(Counts& sum, const Counts& more) {
  sum = {sum.free + more.free, sum.held + more.held, sum.sold + more.sold,
         sum.blocked + more.blocked};
}

}  // namespace

Counts Model::pool(uint16_t number) const {
  Counts counts;
  for (const Hold& hold : holds_) {
    if (hold.status == Status::kOk && hold.cart.standing.pool == number) {
      counts.held += hold.cart.standing.count;
    }
  }
  for (const Order& order : orders_) {
    if (order.cart.standing.pool == number) {
      counts.sold += order.cart.standing.count - order.refunded.standing.count;
    }
  }
  counts.free = manifest_.pools[number].capacity - counts.held - counts.sold;
  return counts;
}

Result Model::run(const ReadAvailability& /*command*/) {
  Availability all{.sections = std::vector<Counts>(manifest_.sections.size()),
                   .tiers = std::vector<Counts>(manifest_.tiers.size())};
  if (sale() == Status::kNotOpen) all.sale = SaleState::kNotOpen;
  if (sale() == Status::kClosed) all.sale = SaleState::kClosed;
  if (sale() == Status::kPaused) all.sale = SaleState::kPaused;
  for (const Seat& seat : seats_) {
    const Counts one{seat.state == SeatState::kFree, seat.state == SeatState::kHeld,
                     seat.state == SeatState::kSold, seat.state == SeatState::kBlocked};
    add(all.sections[seat.section], one);
    add(all.tiers[seat.tier], one);
  }
  for (size_t number = 0; number < manifest_.pools.size(); ++number) {
    add(all.tiers[manifest_.pools[number].tier], all.pools.emplace_back(pool(number)));
  }
  for (const Counts& tier : all.tiers) add(all.total, tier);
  return all;
}

Result Model::run(const ReadSeatMap& /*command*/) {
  Bytes states((seats_.size() + 3) / 4);
  for (size_t at = 0; at < seats_.size(); ++at) {
    states[at / 4] |= static_cast<int>(seats_[at].state) << at % 4 * 2;
  }
  return SeatMap{changes_.size(), static_cast<uint32_t>(seats_.size()), states,
                 std::get<Availability>(run(ReadAvailability{})).pools};
}

HoldInfo Model::describe(const Hold& hold) const {
  return {hold.id, hold.buyer, hold.cart.places(), price_of(hold.cart), hold.deadline};
}

Result Model::run(const ReadHold& command) {
  const Hold* hold = find(command.hold);
  if (hold == nullptr) return Status::kUnknownHold;
  if (hold->order != 0) {
    const Cart& refunded = orders_[hold->order - 1].refunded;
    if (refunded.size() == hold->cart.size()) return OrderRefunded{hold->order};
    return Purchased{hold->order,
                     price_of(hold->cart),
                     {static_cast<uint32_t>(refunded.size()), price_of(refunded)}};
  }
  if (hold->status != Status::kOk) return hold->status;
  return describe(*hold);
}

Result Model::run(const ReadOrder& command) {
  if (command.order == 0 || command.order > orders_.size()) return Status::kUnknownOrder;
  return orders_[command.order - 1].shown;
}

Result Model::run(const FindOrder& command) {
  for (const Order& order : orders_) {
    if (!command.reference.empty() && order.shown.reference == command.reference) {
      return order.shown;
    }
  }
  return Status::kUnknownOrder;
}

Result Model::run(const ReadBuyer& command) {
  BuyerInfo info;
  for (const Hold& hold : holds_) {
    if (hold.buyer != command.buyer || hold.status != Status::kOk) continue;
    info.places += hold.cart.size();
    info.holds.insert(info.holds.begin(), describe(hold));
  }
  for (const Order& order : orders_) {
    if (order.shown.buyer != command.buyer) continue;
    info.places += order.cart.size() - order.refunded.size();
    info.orders.insert(info.orders.begin(), order.shown.id);
  }
  return info;
}

Result Model::run(const ReadChanges& command) {
  if (command.limit == 0 || command.after > changes_.size()) return Status::kInvalid;
  ChangePage page{{}, command.after};
  while (page.next < changes_.size() &&
         page.changes.size() < std::min(command.limit, kMaxItemsPerPage)) {
    page.changes.push_back(changes_[page.next++]);
  }
  return page;
}

Result Model::run(const ExportOrders& command) {
  if (command.limit == 0) return Status::kInvalid;
  OrderPage page{.seen = command.seen};
  for (const Order& order : orders_) {
    if (order.shown.id <= command.after) continue;
    if (page.orders.size() == std::min(command.limit, kMaxOrdersPerPage)) break;
    page.orders.push_back(order.shown);
    if (!command.with_payloads) page.orders.back().payload.clear();
    Seen seen(page.seen);
    seen.add(order.shown, !page.orders.back().payload.empty());
    page.seen = seen.value();
  }
  return page;
}

Result Model::run(const ReadBlocks& command) {
  BlockPage page;
  for (SeatNumber at = 0; at < seats_.size(); ++at) {
    if (seats_[at].state != SeatState::kBlocked) continue;
    if (at == 0 || seats_[at - 1].state != SeatState::kBlocked ||
        seats_[at - 1].blocked_by != seats_[at].blocked_by) {
      page.runs.push_back({{at, 0}, reasons_[seats_[at].blocked_by]});
    }
    ++page.runs.back().seats.count;
  }
  std::erase_if(page.runs, [&](const BlockedRun& run) { return run.seats.first < command.from; });
  return page;
}

}  // namespace tessera::inventory
