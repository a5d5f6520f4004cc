// Holding, buying and refunding packages.
#include "tessera/tickets/inventory/same_seats.h"
#include "tessera/tickets/inventory/tied_writes.h"

namespace tessera::inventory {

using api::Result;
using api::Status;

namespace {

bool is_well_formed(const api::HoldPackage& command) {
  const std::optional<api::Best>& same = command.same_seats;
  if (command.parts.empty() || command.parts.size() > api::kMaxPartsPerPackage ||
      (same && (same->count == 0 || same->count > api::kMaxParty))) {
    return false;
  }
  absl::InlinedVector<api::EventId, 16> dates;
  for (const api::Wish& wish : command.parts) {
    const bool names_seats = !wish.seats.empty();
    if ((names_seats && wish.best) || (same && (names_seats || wish.best))) return false;
    dates.push_back(wish.event);
  }
  std::ranges::sort(dates);
  return std::ranges::adjacent_find(dates) == dates.end();
}

}  // namespace

std::optional<Result> TiedWrite::find_dates(const api::HoldPackage& command, Plans& plans) {
  plans.reserve(command.parts.size());
  for (const api::Wish& wish : command.parts) {
    Event* date = api::is_date(wish.event) ? neighbours_(wish.event) : nullptr;
    if (date == nullptr) return api::PartRefused{wish.event, Status::kNotInSeries};
    Write write = write_to(*date);
    if (const Status sale = write.check_sale(wish.channel); sale != Status::kOk)
      return api::PartRefused{wish.event, sale};
    plans.push_back({.date = date, .channel = write.channel_});
  }
  return std::nullopt;
}

std::optional<Result> TiedWrite::name_same_seats(const api::Best& wanted,
                                                 std::vector<api::Wish>& wishes,
                                                 const Plans& plans) {
  const Layout& layout = plans.front().date->first_layout();
  absl::InlinedVector<const FreeSeats*, 16> free;
  for (const Plan& plan : plans) {
    if (plan.date->first_layout().seating != layout.seating)
      return api::PartRefused{plan.date->id(), Status::kOtherVenue};
    free.push_back(&plan.date->state().stock().free_seats(plan.channel));
  }
  if (wanted.section >= layout.unsold.sections.size() || wanted.tier >= layout.unsold.tiers.size())
    return Status::kUnknownSeat;
  api::SeatRuns seats;
  const Status found = find_same_seats(layout, {free.data(), free.size()}, wanted, seats);
  if (found != Status::kOk) return found;
  for (api::Wish& wish : wishes) wish.seats = seats;
  return std::nullopt;
}

Result TiedWrite::run(api::HoldPackage& command) {
  if (!api::is_series(event_.id()) || !is_well_formed(command)) return Status::kInvalid;
  if (const Status sale = write_to(event_).check_sale({}); sale != Status::kOk) return sale;
  Plans plans;
  if (std::optional<Result> refusal = find_dates(command, plans)) return std::move(*refusal);
  if (command.same_seats) {
    if (auto refusal = name_same_seats(*command.same_seats, command.parts, plans))
      return std::move(*refusal);
  }
  int64_t places = 0;
  for (size_t at = 0; at < plans.size(); ++at) {
    Result quote = write_to(*plans[at].date).quote(command.buyer, command.parts[at]);
    auto* held = std::get_if<api::Held>(&quote);
    if (held == nullptr) {
      auto* conflict = std::get_if<api::Conflict>(&quote);
      return api::PartRefused{command.parts[at].event, status_of(quote),
                              conflict != nullptr ? std::move(*conflict) : api::Conflict{}};
    }
    places += static_cast<int64_t>(count_of(held->places));
    plans[at].places = std::move(held->places);
  }
  if (event_.state().passes_series_limit(command.buyer, places)) return Status::kOverSeriesLimit;
  return grant(command.buyer, plans);
}

api::Held TiedWrite::grant(api::BuyerId buyer, Plans& plans) {
  const uint64_t for_ms = event_.state().newest().terms.hold_ms;
  const HoldNumber number = event_.state().holds().issued() + 1;
  api::Held held{.hold = event_.new_id_of(number, cipher_),
                 .expires_in_ms = for_ms,
                 .revision = event_.shown_revision()};
  Package package;
  package.parts.reserve(plans.size());
  held.parts.reserve(plans.size());
  for (auto& [date, places, channel] : plans) {
    const HoldNumber part = date->state().holds().issued() + 1;
    write_to(*date).prepare_hold(places.standing, channel);
    date->commit(now_, record::HeldTied{{part, buyer, places, channel}, for_ms, Bond::kPart});
    const api::Money total = date->state().price_of(places, part);
    package.parts.push_back({api::date_of(date->id()), part, total});
    package.places += count_of(places);
    held.parts.push_back({date->id(), total, 0, std::move(places), date->shown_revision()});
  }
  held.total = package.total();
  event_.catch_up(now_);
  event_.commit(now_, record::HeldTied{{number, buyer}, for_ms, Bond::kNone, std::move(package)});
  return held;
}

Result TiedWrite::run(api::Extend& command) {
  const HoldNumber hold = event_.hold_of(command.hold, cipher_);
  if (event_.state().bond_of(hold) == Bond::kPart) return Status::kUnknownHold;
  Result result = write_to(event_).run(command);
  const auto* extended = std::get_if<api::Extended>(&result);
  const Package* package = event_.state().package_of(hold);
  if (extended == nullptr || package == nullptr) return result;
  const UnixMs deadline = now_ + extended->expires_in_ms;
  for (const Package::Part& part : package->parts) {
    Event& date = *date_of(part);
    date.catch_up(now_);
    const Holds& holds = date.state().holds();
    if (holds.deadline(holds[holds.find(part.hold)]) < deadline)
      date.commit(now_, record::Extended{part.hold, deadline});
  }
  return result;
}

void TiedWrite::release(Event& owner, HoldNumber hold) {
  for (const Package::Part& part : owner.state().package_of(hold)->parts) {
    Event& date = *date_of(part);
    date.commit_freeing(now_, record::Released{part.hold, places_in(date, part.hold)}, part.hold);
  }
  owner.commit(now_, record::Released{hold});
}

Result TiedWrite::run(api::Release& command) {
  const EventState& state = event_.state();
  const HoldNumber hold = event_.hold_of(command.hold, cipher_);
  if (state.bond_of(hold) == Bond::kPart) return Status::kUnknownHold;
  if (command.part || state.package_of(hold) == nullptr || state.holds().find(hold) == kNoSlot)
    return write_to(event_).run(command);
  release(event_, hold);
  return Status::kOk;
}

void TiedWrite::release_packages() {
  if (event_.state().holds().live() == 0 || event_.state().series() == nullptr) return;
  const EventState& own = series().state();
  std::vector<HoldNumber> doomed;
  own.holds().for_each([&](const Hold& hold) {
    const Package* package = own.package_of(hold.number);
    if (package != nullptr &&
        std::ranges::count(package->parts, api::date_of(event_.id()), &Package::Part::date) > 0)
      doomed.push_back(hold.number);
  });
  for (const HoldNumber hold : doomed) release(series(), hold);
}

Result TiedWrite::run(api::Purchase& command) {
  const EventState& state = event_.state();
  const HoldNumber hold = event_.hold_of(command.hold, cipher_);
  if (state.bond_of(hold) == Bond::kPart) return Status::kUnknownHold;
  if (state.bond_of(hold) == Bond::kExchange) {
    const Status status = check_limits(state.holds()[state.holds().find(hold)].buyer, 0);
    if (status != Status::kOk) return status;
  }
  const Package* package = state.package_of(hold);
  if (package == nullptr || state.holds().find(hold) == kNoSlot ||
      command.reference.size() > api::kMaxReferenceBytes ||
      state.orders().of_reference(command.reference) != 0) {
    return write_to(event_).run(command);
  }
  record::SoldTied whole{write_to(event_).prepare_sale(hold, {}, command.reference)};
  const api::Lineage lineage{.package = event_.id_of(whole.sold.order)};
  for (const Package::Part& part : package->parts) {
    Event& date = *date_of(part);
    const OrderNumber order = date.state().orders().count() + 1;
    date.commit(now_, record::SoldTied{{part.hold, places_in(date, part.hold), order}, lineage});
    whole.part_orders.push_back(date.id_of(order));
  }
  event_.commit(now_, whole);
  return receipt_of(event_, whole.sold.order);
}

void TiedWrite::repack(api::OrderId package, record::Repacked change) {
  if (package == 0) return;
  change.order = series().order_of(package);
  series().commit(now_, change);
}

Result TiedWrite::run(api::Refund& command) {
  const EventState& state = event_.state();
  Result result = write_to(event_).run(command);
  auto* sum = std::get_if<api::Refunded>(&result);
  if (sum == nullptr) return result;
  const OrderNumber order = event_.order_of(command.order);
  const Package* package = state.package_of(state.orders()[order].hold);
  if (package == nullptr) {
    if (sum->places > 0) repack(state.lineage_of(order).package, {.refunded = *sum});
    return result;
  }
  for (const Package::Part& part : package->parts) {
    Event* date = date_of(part);
    if (date == nullptr) continue;  // It has been archived.
    api::Refund whole{part.order};
    const auto refunded = std::get<api::Refunded>(write_to(*date).run(whole));
    *sum = {sum->places + refunded.places, sum->amount + refunded.amount};
  }
  if (sum->places > 0) event_.commit(now_, record::Repacked{order, *sum});
  return result;
}

}  // namespace tessera::inventory
