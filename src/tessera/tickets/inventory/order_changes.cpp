// ChangeOrder. An order keeps its buyer and its prices for good, so what it gains or passes on
// becomes a new order that names it.
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/tied_writes.h"

namespace tessera::inventory {

using api::Status;

namespace {

bool normalize_or_empty(api::Places& places) {
  if (!places.seats.empty() || places.standing.count > 0) return normalize(places);
  places = {};
  return true;
}

bool make_canonical(api::ChangeOrder& command) {
  return normalize_or_empty(command.give_up) && normalize_or_empty(command.pass) &&
         (command.hold || count_of(command.give_up) + count_of(command.pass) > 0) &&
         (command.hold || command.hold_event == 0) &&
         command.to.has_value() == (count_of(command.pass) > 0) &&
         (command.hold || command.to || command.reference.empty()) &&
         command.reference.size() <= api::kMaxReferenceBytes;
}

// Turns a standing total into what it adds to `so_far`. False if it adds nothing.
bool count_only_new(api::Standing& total, api::Standing so_far) {
  if (total.count == 0) return true;
  if (total.count <= so_far.count) return false;
  total.count -= so_far.count;
  return true;
}

// Of the old order's one record, if the change gives places up.
api::RecordKind kind_of_record(const api::ChangeOrder& command) {
  if (command.hold) return api::RecordKind::kExchanged;
  return command.to ? api::RecordKind::kTransferred : api::RecordKind::kRefunded;
}

int64_t signed_count_of(const api::Places& places) {
  return static_cast<int64_t>(count_of(places));
}

}  // namespace

Event* TiedWrite::own_or_neighbour(api::EventId event) const {
  if (event == 0 || event == event_.id()) return &event_;
  return api::is_date(event) ? neighbours_(event) : nullptr;
}

Status TiedWrite::allow_for(api::OrderRef replaced, api::BuyerId buyer, Write& write) const {
  const Event* event = own_or_neighbour(replaced.event);
  if (event == nullptr) return Status::kNotInSeries;
  const OrderNumber number = event->order_of(replaced.order);
  if (number == 0) return Status::kUnknownOrder;
  const Order& order = event->state().orders()[number];
  if (order.buyer != buyer) return Status::kOtherBuyer;
  const int64_t kept = signed_count_of(order.places) - signed_count_of(order.gone);
  write.bond_ = Bond::kExchange;
  write.replaced_ = {event == &event_ ? kept : 0, kept};
  return Status::kOk;
}

Status TiedWrite::check_limits(const api::ChangeOrder& command, api::BuyerId buyer,
                               const Event* there, HoldNumber hold) const {
  const int64_t passed = command.to == buyer ? 0 : signed_count_of(command.pass);
  // Any other hold was within the limits when it was granted.
  if (there != nullptr && there->state().bond_of(hold) == Bond::kExchange) {
    const int64_t taken = signed_count_of(places_in(*there, hold));
    const int64_t out = signed_count_of(command.give_up) + passed;
    const int64_t out_there = there == &event_ ? out : 0;
    if (taken > out_there && there->state().passes_limit(buyer, -out_there))
      return Status::kOverLimit;
    if (taken > out && there->state().passes_series_limit(buyer, -out))
      return Status::kOverSeriesLimit;
  }
  return passed == 0 ? Status::kOk : check_limits(command.to.value_or(0), passed);
}

Status TiedWrite::check_limits(api::BuyerId buyer, int64_t change) const {
  if (event_.state().passes_limit(buyer, change)) return Status::kOverLimit;
  return event_.state().passes_series_limit(buyer, change) ? Status::kOverSeriesLimit : Status::kOk;
}

api::Result TiedWrite::run(api::ChangeOrder& command) {
  if (api::is_series(event_.id()) || !make_canonical(command)) return Status::kInvalid;
  const EventState& state = event_.state();
  const OrderNumber number = event_.order_of(command.order);
  if (number == 0) return Status::kUnknownOrder;
  const Order& order = state.orders()[number];
  const api::Places& passed = state.lineage_of(number).passed;
  if (!count_only_new(command.give_up.standing, without(order.gone, passed).standing) ||
      !count_only_new(command.pass.standing, passed.standing))
    return Status::kNotInOrder;
  const api::Places kept = without(order.places, order.gone);
  if (!includes(kept, command.give_up) || !includes(without(kept, command.give_up), command.pass))
    return Status::kNotInOrder;
  if (state.channels().find(command.channel) == nullptr) return Status::kUnknownChannel;

  Event* there = nullptr;
  HoldNumber hold = 0;
  if (command.hold) {
    there = own_or_neighbour(command.hold_event);
    if (there == nullptr) return Status::kNotInSeries;
    hold = there->hold_of(*command.hold, cipher_);
    const Holds& holds = there->state().holds();
    const Slot slot = holds.find(hold);
    if (slot == kNoSlot) return refusal_for(holds, hold);
    if (there->state().bond_of(hold) == Bond::kPart) return Status::kUnknownHold;
    if (holds[slot].buyer != order.buyer) return Status::kOtherBuyer;
    if (is_full(state.lineage_of(number).package)) return Status::kTooMany;
  }
  if (const Status status = check_limits(command, order.buyer, there, hold); status != Status::kOk)
    return status;
  if ((there != nullptr ? *there : event_).state().orders().of_reference(command.reference) != 0)
    return Status::kReferenceTaken;
  return change(command, number, there, hold);
}

bool TiedWrite::is_full(api::OrderId package) const {
  if (package == 0) return false;
  const EventState& own = series().state();
  return own.package_of(own.orders()[series().order_of(package)].hold)->parts.size() >=
         api::kMaxOrdersPerPackage;
}

api::OrderChanged TiedWrite::change(const api::ChangeOrder& command, OrderNumber number,
                                    Event* there, HoldNumber hold) {
  const EventState& state = event_.state();
  const HoldNumber first_hold = state.orders()[number].hold;
  const api::OrderId package = state.lineage_of(number).package;
  const api::OrderRef from{event_.id(), command.order};
  api::OrderChanged changed{.repaid = state.price_of(command.give_up, first_hold)};
  record::Repacked repacked{
      .refunded = {static_cast<uint32_t>(count_of(command.give_up)), changed.repaid}};
  if (repacked.refunded.places > 0) {
    const ChannelId channel = state.channels().find(command.channel)->id;
    event_.commit_freeing(
        now_,
        record::RefundedTied{number, command.give_up, state.revision_of(first_hold), channel,
                             kind_of_record(command)},
        first_hold);
  }
  if (there != nullptr) {
    const record::SoldTied tied{
        write_to(*there).prepare_sale(hold, places_in(*there, hold), command.reference),
        {.package = package, .from = from}};
    there->commit(now_, tied);
    changed.taken = {there->id(), there->id_of(tied.sold.order)};
    changed.charged = there->state().price_of(tied.sold.places, hold);
    repacked.added = {api::date_of(there->id()), hold, changed.charged, changed.taken.order};
    repacked.added_places = count_of(tied.sold.places);
  }
  if (command.to) {
    const record::Sold sold =
        there != nullptr
            ? record::Sold{first_hold, command.pass, state.orders().count() + 1}
            : write_to(event_).prepare_sale(first_hold, command.pass, command.reference);
    const api::Lineage lineage{.from = from, .received = true};
    event_.commit(now_, record::Passed{number, *command.to, sold, lineage,
                                       /*after_refund=*/repacked.refunded.places > 0});
    changed.passed = event_.id_of(sold.order);
  }
  if (repacked.refunded.places > 0 || repacked.added) repack(package, repacked);
  return changed;
}

}  // namespace tessera::inventory
