#include <algorithm>

#include "tessera/base/check.h"
#include "tessera/tools/check/places.h"
#include "tessera/tools/check/sale.h"

namespace tessera::check {

using api::Result;
using api::Status;

uint64_t Sale::orders_read_back() const {
  return std::ranges::count_if(orders_, &Order::read_back);
}

Result Sale::run(const api::ReadAvailability& /*command*/) {
  api::Availability availability = venue_.totals();
  availability.sale = sale_state({});
  availability.revision = revision();
  for (const auto& [name, channel] : channels_) {
    uint32_t free = venue_.free_seats({}, channel.number);
    for (const Venue::Pool& pool : venue_.pools()) free += pool.seen_by(channel.number).free;
    availability.channels.push_back({name, sale_state(channel), free});
  }
  if (series() != this) return availability;
  for (const auto& [id, date] : kin_) {
    if (id == id_) continue;
    const api::Counts counts = date->venue_.totals().total;
    availability.dates.push_back({id, date->sale_state({}), counts});
    availability.total.free += counts.free;
    availability.total.held += counts.held;
    availability.total.sold += counts.sold;
    availability.total.blocked += counts.blocked;
  }
  std::ranges::sort(availability.dates, {}, &api::DateStock::event);
  return availability;
}

Result Sale::run(const api::ReadSeatMap& command) {
  const Channel* channel = channel_named(command.channel);
  if (channel == nullptr) return Status::kUnknownChannel;
  api::SeatMap map = venue_.seat_map(channel->number);
  map.cursor = shown(cursor_);
  map.revision = revision();
  return map;
}

Result Sale::run(const api::ReadManifest& command) {
  api::PackedManifest result;
  if (command.known != revision())
    result.bytes = revision() == 0 ? packed_manifest_ : pack(manifest());
  for (api::Revision past = 0; past + 1 < editions_.size(); ++past)
    result.past_prices.push_back(editions_[past].prices);
  api::omit_repeats(result.past_prices, editions_.back().prices.size());
  api::note_leaps(result.past_prices, [&](size_t place) { return shown(place); });
  return result;
}

Result Sale::run(const api::ReadHold& command) {
  const uint32_t number = number_of(command.hold);
  const Status status = status_of(number);
  if (status != Status::kOk && status != Status::kAlreadyPurchased) return status;
  const Hold& hold = holds_[number - 1];
  if (status != Status::kOk) return receipt_of(hold.order);
  if (!packages_.contains(number)) return info_of(hold);
  api::Held held{
      command.hold, {}, hold.info.total, info_of(hold).deadline - at_.now, hold.info.revision};
  for_each_part(number, [&](const Sale& date, uint32_t own) {
    const api::HoldInfo& part = date.holds_[own - 1].info;
    held.parts.push_back({date.id_, part.total, 0, part.places, part.revision});
  });
  return held;
}

Result Sale::run(const api::ReadOrder& command) {
  if (!has_order(command.order)) return Status::kUnknownOrder;
  Order& order = order_at(command.order);
  order.read_back = true;
  return order.info;
}

Result Sale::run(const api::FindOrder& command) {
  const auto found = references_.find(command.reference);
  return run(api::ReadOrder{found == references_.end() ? 0 : found->second});
}

Result Sale::run(const api::ReadBuyer& command) {
  const auto found = buyers_.find(command.buyer);
  const Buyer buyer = found == buyers_.end() ? Buyer{} : found->second;
  api::BuyerInfo info{.places = series() == this ? places_in_series(command.buyer) : buyer.places};
  for (uint32_t number = buyer.newest_hold;
       number != 0 && info.holds.size() < api::kMaxItemsPerPage;
       number = holds_[number - 1].buyers_previous) {
    if (status_of(number) == Status::kOk) info.holds.push_back(info_of(holds_[number - 1]));
  }
  for (api::OrderId id = buyer.newest_order; id != 0 && info.orders.size() < api::kMaxItemsPerPage;
       id = order_at(id).buyers_previous) {
    info.orders.push_back(id);
  }
  return info;
}

Result Sale::run(const api::ReadChanges& command) {
  TESSERA_CHECK(keep_feed_);
  const uint64_t after = counted(command.after);
  if (command.limit == 0 || after > cursor_) return Status::kInvalid;
  const uint64_t following = cursor_ - after;
  if (following > api::kFeedRetention || shown(after) != command.after)
    return Status::kCursorTooOld;
  const auto count = std::min<uint64_t>({following, command.limit, api::kMaxItemsPerPage});
  const auto first = feed_.end() - static_cast<int64_t>(following);
  api::ChangePage page{{first, first + static_cast<int64_t>(count)}, shown(after + count)};
  for (api::Change& change : page.changes) {
    const bool has_own = change.kind <= api::ChangeKind::kRefunded ||
                         change.kind == api::ChangeKind::kAmended || count_of(change.places) > 0;
    if (!has_own) change.revision = revision();
  }
  return page;
}

Result Sale::run(const api::ExportOrders& command) {
  if (command.limit == 0) return Status::kInvalid;
  api::OrderPage page;
  const size_t limit = std::min(command.limit, api::kMaxOrdersPerPage);
  api::Seen seen(command.seen);
  for (size_t i = orders_through(command.after); i < orders_.size() && page.orders.size() < limit;
       ++i) {
    page.orders.push_back(orders_[i].info);
    if (!command.with_payloads) page.orders.back().payload.clear();
    orders_[i].read_back |= command.with_payloads;
    const api::Order& listed = page.orders.back();
    seen.add(listed, !listed.payload.empty());
  }
  page.seen = seen.value();
  return page;
}

Result Sale::run(const api::ReadBlocks& command) {
  const auto blocked = [this](size_t seat) {
    return seat < block_of_seat_.size() && venue_.seats()[seat].blocked;
  };
  api::BlockPage page{.revision = revision()};
  for (const auto& [pool, reason] : pool_reasons_) page.pools.push_back({pool, reason});
  for (api::SeatNumber first = 0, end = 0;
       first < block_of_seat_.size() && page.runs.size() < api::kMaxItemsPerPage; first = end) {
    end = first + 1;
    if (!blocked(first)) continue;
    while (blocked(end) && block_of_seat_[end] == block_of_seat_[first]) ++end;
    if (first < command.from) continue;
    page.runs.push_back({{first, end - first}, block_reasons_[block_of_seat_[first]]});
  }
  return page;
}

uint32_t Sale::package_with(uint32_t part) const {
  if (series() == nullptr) return 0;
  for (const auto& [number, package] : series()->packages_) {
    for (size_t i = 0; i < package.holds.size(); ++i) {
      if (package.parts[i].event == id_ && package.holds[i] == part) return number;
    }
  }
  return 0;
}

Result Sale::run(const api::ReadSeat& command) {
  if (command.seat >= venue_.seats().size()) return Status::kUnknownSeat;
  const api::Places seat{{{command.seat, 1}}};
  api::SeatInfo info{.seat = command.seat,
                     .state = venue_.seats()[command.seat].seen_by(0),
                     .revision = revision()};
  for (uint32_t number = 1; number <= holds_.size(); ++number) {
    const Hold& hold = holds_[number - 1];
    if (hold.status != Status::kOk || !includes(hold.info.places, seat)) continue;
    const uint32_t package = package_with(number);
    info.buyer = hold.info.buyer;
    info.hold = (package != 0 ? series()->holds_[package - 1] : hold).info.hold;
    info.in_package = package != 0;
    info.deadline = info_of(hold).deadline;
  }
  for (const Order& order : orders_) {
    if (!includes(kept_of(order.info), seat)) continue;
    std::tie(info.buyer, info.order, info.reference) =
        std::tie(order.info.buyer, order.info.id, order.info.reference);
  }
  return info;
}

}  // namespace tessera::check
