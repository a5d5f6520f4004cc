// The model's packages, from docs/series.md and docs/inventory.md.
#include <set>

#include "tessera/tools/check/sale.h"

namespace tessera::check {

using api::Result;
using api::Status;

Sale* Sale::relative(api::EventId event) const {
  const auto found = kin_.find(event);
  return found == kin_.end() ? nullptr : found->second;
}

Sale* Sale::series() const { return api::in_series(id_) ? relative(api::tenant_of(id_)) : nullptr; }

uint32_t Sale::places_in_series(api::BuyerId buyer) const {
  uint32_t places = 0;
  for (const auto& [id, sale] : kin_) {
    const auto found = sale->buyers_.find(buyer);
    if (found != sale->buyers_.end()) places += found->second.places;
  }
  return places;
}

bool Sale::is_too_much_for_series(api::BuyerId buyer, int64_t more) const {
  const uint32_t limit = series() != nullptr ? series()->editions_.back().terms.max_per_buyer : 0;
  return limit != 0 && places_in_series(buyer) + more > limit;
}

Result Sale::choose_same_seats(const api::HoldPackage& command, const api::Best& best) const {
  const Sale& first = *relative(command.parts.front().event);
  std::vector<Venue::Outlet> outlets;
  for (const api::Wish& wish : command.parts) {
    const Sale& date = *relative(wish.event);
    if (date.seating_ != first.seating_) return api::PartRefused{wish.event, Status::kOtherVenue};
    outlets.push_back({&date.venue_, date.channel_named(wish.channel)->number});
  }
  if ((best.section && *best.section >= first.seating_.sections) ||
      (best.tier && *best.tier >= first.seating_.tiers.size())) {
    return Status::kUnknownSeat;
  }
  return Venue::best_of_all(outlets, {0, best.count, best.section, best.tier, best.allow_split},
                            first.seating_.seats);
}

Result Sale::try_part(api::BuyerId buyer, const api::Wish& wish) {
  only_trying_ = true;
  Result result;
  if (wish.best) {
    result = run(api::HoldBest{buyer, wish.best->count, wish.best->section, wish.best->tier,
                               wish.best->allow_split, wish.standing, wish.channel});
  } else if (wish.seats.empty()) {
    result = run(api::HoldStanding{buyer, wish.standing, wish.channel});
  } else {
    result = run(api::HoldSeats{buyer, wish.seats, wish.standing, wish.channel});
  }
  only_trying_ = false;
  return result;
}

Result Sale::run(const api::HoldPackage& command) {
  const std::optional<api::Best>& same = command.same_seats;
  std::set<api::EventId> named;
  for (const api::Wish& wish : command.parts) {
    const int choices = (same ? 1 : 0) + (wish.best ? 1 : 0) + (wish.seats.empty() ? 0 : 1);
    if (choices > 1 || !named.insert(wish.event).second) return Status::kInvalid;
  }
  if (series() != this || named.empty() || named.size() > api::kMaxPartsPerPackage ||
      (same && (same->count < 1 || same->count > api::kMaxParty))) {
    return Status::kInvalid;
  }
  if (const Status status = may_hold({}, channel_named("")); status != Status::kOk) return status;
  for (const api::Wish& wish : command.parts) {
    const Sale* date = relative(wish.event);
    const Status status = date == nullptr || date == this
                              ? Status::kNotInSeries
                              : date->may_hold({}, date->channel_named(wish.channel));
    if (status != Status::kOk) return api::PartRefused{wish.event, status};
  }
  std::vector<api::Wish> wishes = command.parts;
  if (same) {
    Result chosen = choose_same_seats(command, *same);
    if (api::status_of(chosen) != Status::kOk) return chosen;
    for (api::Wish& wish : wishes) wish.seats = std::get<api::Held>(chosen).places.seats;
  }
  uint64_t count = 0;
  for (api::Wish& wish : wishes) {
    const Result tried = relative(wish.event)->try_part(command.buyer, wish);
    if (const auto* conflict = std::get_if<api::Conflict>(&tried))
      return api::PartRefused{wish.event, Status::kConflict, *conflict};
    if (api::status_of(tried) != Status::kOk)
      return api::PartRefused{wish.event, api::status_of(tried)};
    const api::Places& places = std::get<api::Held>(tried).places;
    std::tie(wish.seats, wish.standing) = std::tie(places.seats, places.standing);
    count += count_of(places);
  }
  if (is_too_much_for_series(command.buyer, count)) return Status::kOverSeriesLimit;
  return grant_package(command.buyer, wishes);
}

api::Held Sale::grant_package(api::BuyerId buyer, const std::vector<api::Wish>& wishes) {
  const uint64_t hold_ms = editions_.back().terms.hold_ms;
  api::Held held = enter_hold(buyer, {}, {}, hold_ms);
  Package& package = packages_[holds_.size()];
  for (const api::Wish& wish : wishes) {
    Sale& date = *relative(wish.event);
    const api::Held part = date.enter_hold(buyer, {wish.seats, wish.standing},
                                           *date.channel_named(wish.channel), hold_ms);
    package.parts.push_back({wish.event, part.total});
    package.holds.push_back(date.holds_.size());
    package.places += count_of(part.places);
    held.parts.push_back({wish.event, part.total, 0, part.places, part.revision});
    held.total += part.total;
  }
  holds_.back().info.total = held.total;
  return held;
}

void Sale::for_each_part(uint32_t hold, const std::function<void(Sale&, uint32_t)>& visit) const {
  const auto package = packages_.find(hold);
  if (package == packages_.end()) return;
  for (size_t i = 0; i < package->second.holds.size(); ++i)
    visit(*relative(package->second.parts[i].event), package->second.holds[i]);
}

void Sale::release_packages() {
  Sale* own = series();
  for (uint32_t number = 1; own != nullptr && number <= own->holds_.size(); ++number) {
    if (own->status_of(number) == Status::kOk &&
        std::ranges::count(own->packages_.at(number).parts, id_, &api::Part::event) > 0)
      own->run(api::Release{own->holds_[number - 1].info.hold});
  }
}

void Sale::sell_parts(uint32_t hold, api::Order& order) {
  for_each_part(hold, [&](Sale& date, uint32_t number) {
    api::Order& part = date.sell(number, "", {});
    part.lineage.package = order.id;
    part.lineage.package_reference = order.reference;
    order.lineage.parts.push_back({date.id_, part.total, part.id});
  });
}

api::Refunded Sale::refund_parts(const api::Order& order) const {
  api::Refunded sum;
  for (const api::Part& part : order.lineage.parts) {
    Sale* date = relative(part.event);
    if (date == nullptr) continue;
    Order& own = date->order_at(part.order);
    const api::Refunded refunded = date->refund(own, kept_of(own.info));
    sum.places += refunded.places;
    sum.amount += refunded.amount;
  }
  return sum;
}

void Sale::note_in_package(api::OrderId id, api::Refunded refunded, api::ChangeKind kind) {
  Order& order = order_at(id);
  packages_.at(order.hold).refunded += refunded.places;
  order.info.refunded_total += refunded.amount;
  note({.kind = kind, .time = at_.now, .order = id});
}

}  // namespace tessera::check
