// The model's changes to orders, from docs/series.md.
#include "tessera/tools/check/places.h"
#include "tessera/tools/check/record.h"
#include "tessera/tools/check/sale.h"

namespace tessera::check {

using api::Result;
using api::Status;

Sale* Sale::event_named(api::EventId event) {
  if (event == 0 || event == id_) return this;
  return relative(event) == series() ? nullptr : relative(event);
}

Status Sale::note_replaced(api::BuyerId buyer, api::OrderRef replaces) {
  replaced_.reset();
  if (replaces == api::OrderRef{}) return Status::kOk;
  Sale* event = event_named(replaces.event);
  if (event == nullptr) return Status::kNotInSeries;
  if (!event->has_order(replaces.order)) return Status::kUnknownOrder;
  const api::Order& order = event->order_at(replaces.order).info;
  if (order.buyer != buyer) return Status::kOtherBuyer;
  replaced_ = {event, static_cast<int64_t>(count_of(kept_of(order)))};
  return Status::kOk;
}

bool Sale::is_too_much(api::BuyerId buyer, int64_t more) const {
  const auto found = buyers_.find(buyer);
  const int64_t limit = editions_.back().terms.max_per_buyer;
  return limit != 0 && (found == buyers_.end() ? 0 : found->second.places) + more > limit;
}

Status Sale::may_have(api::BuyerId buyer, int64_t more) const {
  if (is_too_much(buyer, more)) return Status::kOverLimit;
  return is_too_much_for_series(buyer, more) ? Status::kOverSeriesLimit : Status::kOk;
}

Status Sale::may_take(const api::ChangeOrder& command, const api::Order& order) {
  Sale* there = event_named(command.hold_event);
  if (there == nullptr) return Status::kNotInSeries;
  const uint32_t number = there->number_of(command.hold.value_or(api::HoldId{}));
  if (there->status_of(number) != Status::kOk) return there->status_of(number);
  const Hold& hold = there->holds_[number - 1];
  if (hold.info.buyer != order.buyer) return Status::kOtherBuyer;
  if (const api::OrderId package = order.lineage.package;
      package != 0 &&
      series()->order_at(package).info.lineage.parts.size() == api::kMaxOrdersPerPackage) {
    return Status::kTooMany;
  }
  if (!hold.for_exchange) return Status::kOk;
  const auto gain = static_cast<int64_t>(count_of(hold.info.places));
  const auto loss = static_cast<int64_t>(count_of(command.give_up) +
                                         (command.to != order.buyer ? count_of(command.pass) : 0));
  const int64_t local_loss = there == this ? loss : 0;
  if (gain > local_loss && there->is_too_much(order.buyer, -local_loss)) return Status::kOverLimit;
  return gain > loss && is_too_much_for_series(order.buyer, -loss) ? Status::kOverSeriesLimit
                                                                   : Status::kOk;
}

Result Sale::run(const api::ChangeOrder& asked) {
  std::optional<api::Places> give_up = tidy(asked.give_up);
  std::optional<api::Places> pass = tidy(asked.pass);
  if (series() == this || !give_up || !pass || asked.reference.size() > api::kMaxReferenceBytes ||
      (count_of(*pass) == 0) != !asked.to || (!asked.hold && asked.hold_event != 0)) {
    return Status::kInvalid;
  }
  if (!asked.hold && !asked.to && (!asked.reference.empty() || count_of(*give_up) == 0))
    return Status::kInvalid;
  if (!has_order(asked.order)) return Status::kUnknownOrder;
  const api::Order& order = order_at(asked.order).info;
  // Standing counts are running totals.
  for (const auto& [total, before] :
       {std::pair(&give_up->standing.count, order.refunded.standing.count),
        std::pair(&pass->standing.count, order.lineage.passed.standing.count)}) {
    if (*total > 0 && *total <= before) return Status::kNotInOrder;
    if (*total > 0) *total -= before;
  }
  if (!includes(kept_of(order), *give_up) || !includes(without(kept_of(order), *give_up), *pass))
    return Status::kNotInOrder;
  if (channel_named(asked.channel) == nullptr) return Status::kUnknownChannel;
  api::ChangeOrder command = asked;
  std::tie(command.give_up, command.pass) = std::pair(*give_up, *pass);
  Status status = asked.hold ? may_take(command, order) : Status::kOk;
  if (status == Status::kOk && asked.to && *asked.to != order.buyer)
    status = may_have(*asked.to, static_cast<int64_t>(count_of(*pass)));
  if (status != Status::kOk) return status;
  if (event_named(asked.hold_event)->references_.contains(asked.reference))
    return Status::kReferenceTaken;
  return change(command);
}

api::OrderChanged Sale::change(const api::ChangeOrder& command) {
  Order& old = order_at(command.order);
  const api::OrderId package = old.info.lineage.package;
  const api::Refunded refunded =
      refund(old, command.give_up, channel_named(command.channel)->number);
  api::OrderChanged changed{.repaid = refunded.amount};
  if (command.hold) {
    Sale& there = *event_named(command.hold_event);
    api::Order& taken = there.sell(there.number_of(*command.hold), command.reference, at_.payload);
    taken.lineage = {.package = package, .from = {id_, command.order}};
    changed.charged = taken.total;
    changed.taken = {there.id_, taken.id};
    if (package != 0) {
      Order& whole = series()->order_at(package);
      taken.lineage.package_reference = whole.info.reference;
      whole.info.total += taken.total;
      whole.info.lineage.parts.push_back({there.id_, taken.total, taken.id});
      series()->packages_.at(whole.hold).places += count_of(taken.places);
    }
  }
  if (command.to) changed.passed = pass_on(old, command);
  if (package != 0 && (command.hold || refunded.places > 0))
    series()->note_in_package(package, refunded,
                              command.hold ? api::ChangeKind::kSold : api::ChangeKind::kRefunded);
  return changed;
}

api::OrderId Sale::pass_on(Order& old, const api::ChangeOrder& command) {
  const api::BuyerId buyer = command.to.value_or(0);
  api::Order made{.id = next_order(),
                  .buyer = buyer,
                  .time = at_.now,
                  .places = command.pass,
                  .total = price_of(command.pass, old.info.revision),
                  .revision = old.info.revision,
                  .lineage = {.from = {id_, old.info.id}, .received = true}};
  if (!command.hold) {
    made.reference = command.reference;
    made.payload = payload_token(at_.payload);
  }
  if (!made.reference.empty()) references_[made.reference] = made.id;
  const api::Places& all = old.info.places;
  old.info.lineage.passed =
      without(all, without(without(all, old.info.lineage.passed), made.places));
  old.info.lineage.passed_total += made.total;
  buyers_[old.info.buyer].places -= count_of(made.places);
  buyers_[buyer].places += count_of(made.places);
  orders_.push_back({made, std::exchange(buyers_[buyer].newest_order, made.id), old.channel});
  note({.kind = api::ChangeKind::kSold, .time = at_.now, .order = made.id});
  return made.id;
}

}  // namespace tessera::check
