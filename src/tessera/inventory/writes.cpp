#include "tessera/inventory/writes.h"

#include "tessera/base/check.h"
#include "tessera/inventory/runs.h"

namespace tessera::inventory {

using api::Result;
using api::SeatState;
using api::Status;

Status refusal_for(const Holds& holds, HoldNumber number) {
  if (number == 0 || number > holds.issued()) return Status::kUnknownHold;
  const Fate fate = holds.fate_of(number);
  TESSERA_CHECK(fate != Fate::kLive);
  if (fate == Fate::kPurchased) return Status::kAlreadyPurchased;
  return fate == Fate::kExpired ? Status::kExpired : Status::kReleased;
}

Result receipt_of(const Event& event, OrderNumber number) {
  const Order& order = event.state().orders()[number];
  const Layout& layout = event.state().layout();
  if (order.refunded == order.places) return api::OrderRefunded{event.id_of(number)};
  return api::Purchased{
      event.id_of(number),
      layout.price_of(order.places),
      {static_cast<uint32_t>(count_of(order.refunded)), layout.price_of(order.refunded)}};
}

Status check_archive(const Event& event, const api::Archive& command, UnixMs now) {
  const EventState& state = event.state();
  if (command.force && command.last_order == 0) return Status::kOk;
  if (!command.force && state.sale_at(now) == api::SaleState::kOpen) return Status::kSaleOpen;
  if (!command.force && state.holds().live() > 0) return Status::kHoldsLive;
  return command.last_order == event.id_of(state.orders().count()) ? Status::kOk
                                                                   : Status::kOrdersUnseen;
}

api::Purchased Write::first_receipt_of(OrderNumber order) const {
  return {event_.id_of(order), state_.layout().price_of(state_.orders()[order].places)};
}

Status Write::too_few(FreeSeats::Filter filter) const {
  const bool has_seats = request_.format == 1 || state_.stock().free_seats().has_seats(filter);
  return has_seats ? Status::kSoldOut : Status::kNoSeats;
}

Status Write::check_sale() const {
  // In the order of SaleState.
  constexpr std::array kStatuses = {Status::kOk, Status::kNotOpen, Status::kClosed,
                                    Status::kPaused};
  return kStatuses[static_cast<size_t>(state_.sale_at(now_))];
}

Result Write::run(api::HoldSeats& command) {
  if (command.seats.empty()) return Status::kInvalid;
  return hold_named(command.buyer, {std::move(command.seats), command.standing});
}

Result Write::run(api::HoldStanding& command) {
  return hold_named(command.buyer, {{}, command.standing});
}

Result Write::hold_named(api::BuyerId buyer, api::Places places) {
  if (!normalize(places) || count_of(places) > api::kMaxPlacesPerHold) return Status::kInvalid;
  if (!state_.layout().has(places)) return Status::kUnknownSeat;
  if (const Status sale = check_sale(); sale != Status::kOk) return sale;
  api::SeatRuns taken = state_.stock().not_in(SeatState::kFree, places.seats);
  if (!taken.empty()) return api::Conflict{std::move(taken)};
  return grant(buyer, places);
}

Result Write::run(api::HoldBest& command) {
  const Layout& layout = state_.layout();
  const uint32_t count = command.count;
  api::Places places{{}, command.standing.count > 0 ? command.standing : api::Standing{}};
  if (count == 0 || count > api::kMaxParty ||
      count + places.standing.count > api::kMaxPlacesPerHold) {
    return Status::kInvalid;
  }
  if (!layout.has(places) || command.section >= layout.unsold.sections.size() ||
      command.tier >= layout.prices.size()) {
    return Status::kUnknownSeat;
  }
  if (const Status sale = check_sale(); sale != Status::kOk) return sale;
  const FreeSeats& free = state_.stock().free_seats();
  const FreeSeats::Filter filter{command.section, command.tier};
  if (free.count() < count) return too_few(filter);
  if (const std::optional<api::SeatNumber> first = free.best(count, filter)) {
    places.seats.push_back({*first, count});
  } else {
    // Without a filter the count has the answer, which spares the commonest refusal a search.
    const bool all_seats = !filter.section && !filter.tier;
    if (all_seats && !command.allow_split) return Status::kNoAdjacent;
    places.seats = free.lowest(count, filter);
    if (count_of(places.seats) < count) return too_few(filter);
    if (!command.allow_split) return Status::kNoAdjacent;
  }
  return grant(command.buyer, places);
}

Result Write::grant(api::BuyerId buyer, api::Places& places) {
  const Layout& layout = state_.layout();
  const api::Standing standing = places.standing;
  if (standing.count > 0 && state_.stock().totals().pools[standing.pool].free < standing.count) {
    return Status::kSoldOut;
  }
  const uint32_t limit = layout.terms.max_per_buyer;
  if (limit != 0 && state_.buyers().get(buyer).places + count_of(places) > limit) {
    return Status::kOverLimit;
  }
  const HoldNumber number = state_.holds().issued() + 1;
  event_.commit(now_, record::Held{number, buyer, places});
  const api::Money total = layout.price_of(places);
  return api::Held{event_.new_id_of(number, cipher_), std::move(places), total,
                   layout.terms.hold_ms};
}

Result Write::run(api::Extend& command) {
  const Holds& holds = state_.holds();
  const HoldNumber number = event_.hold_of(command.hold, cipher_);
  const Slot slot = holds.find(number);
  if (slot == kNoSlot) return refusal_for(holds, number);

  const api::Terms& terms = state_.layout().terms;
  const Hold& hold = holds[slot];
  const UnixMs cap = holds.first_deadline(hold) - terms.hold_ms + terms.max_hold_ms;
  const UnixMs deadline = now_ + std::min(command.for_ms, cap - now_);
  if (deadline > hold.deadline) event_.commit(now_, record::Extended{number, deadline});
  return api::Extended{hold.deadline - now_};
}

Result Write::run(api::Release& command) {
  if (command.part && !normalize(*command.part)) return Status::kInvalid;
  const Holds& holds = state_.holds();
  const HoldNumber number = event_.hold_of(command.hold, cipher_);
  const Slot slot = holds.find(number);
  if (slot == kNoSlot) return refusal_for(holds, number);

  const api::Places& held = holds[slot].places;
  if (command.part && !includes(held, *command.part)) return Status::kNotInHold;
  event_.commit(now_, record::Released{number, command.part ? *command.part : held});
  return Status::kOk;
}

Result Write::run(api::Purchase& command) {
  if (command.reference.size() > api::kMaxReferenceBytes) return Status::kInvalid;
  const Holds& holds = state_.holds();
  const Orders& orders = state_.orders();
  const HoldNumber number = event_.hold_of(command.hold, cipher_);
  const Slot slot = holds.find(number);
  if (slot == kNoSlot) {
    const Status refusal = refusal_for(holds, number);
    if (refusal != Status::kAlreadyPurchased) return refusal;
    const OrderNumber order = orders.of_hold(number);
    return request_.format == 1 ? first_receipt_of(order) : receipt_of(event_, order);
  }
  if (orders.of_reference(command.reference) != 0) return Status::kReferenceTaken;

  const OrderNumber order = orders.count() + 1;
  const ByteView payload = request_.payload;
  if (!payload.empty()) event_.store().put(payload_key(event_.id(), order), payload);
  event_.commit(now_, record::Sold{number, holds[slot].places, order, command.reference,
                                   static_cast<uint32_t>(payload.size()),
                                   request_.format == 1 ? request_.payload_checksum : Checksum{}});
  return first_receipt_of(order);
}

Result Write::run(api::Refund& command) {
  if (command.part && !normalize(*command.part)) return Status::kInvalid;
  const OrderNumber number = event_.order_of(command.order);
  if (number == 0) return Status::kUnknownOrder;
  const Order& order = state_.orders()[number];
  if (command.part && !includes(order.places, *command.part)) return Status::kNotInOrder;

  const api::Places freed = without(command.part ? *command.part : order.places, order.refunded);
  const uint32_t count = count_of(freed);
  if (count > 0) event_.commit(now_, record::Refunded{number, freed});
  return api::Refunded{count, state_.layout().price_of(freed)};
}

std::optional<Result> Write::check_seats(api::Places& places, SeatState expected) const {
  if (!normalize(places)) return Status::kInvalid;
  if (!state_.layout().has(places)) return Status::kUnknownSeat;
  api::SeatRuns others = state_.stock().not_in(expected, places.seats);
  if (!others.empty()) return api::Conflict{std::move(others)};
  return std::nullopt;
}

Result Write::run(api::Block& command) {
  if (command.reason.size() > api::kMaxReasonBytes) return Status::kInvalid;
  api::Places places{std::move(command.seats)};
  if (std::optional<Result> refusal = check_seats(places, SeatState::kFree)) return *refusal;
  for (const api::SeatRun run : places.seats) {
    event_.commit(now_, record::Blocked{run, command.reason});
  }
  return Status::kOk;
}

Result Write::run(api::Unblock& command) {
  api::Places places{std::move(command.seats)};
  if (std::optional<Result> refusal = check_seats(places, SeatState::kBlocked)) return *refusal;
  for (const api::SeatRun run : places.seats) event_.commit(now_, record::Unblocked{run});
  return Status::kOk;
}

Result Write::run(api::Pause& /*command*/) { return set_paused(true); }
Result Write::run(api::Resume& /*command*/) { return set_paused(false); }

Result Write::set_paused(bool paused) {
  if (state_.paused() != paused) event_.commit(now_, record::Paused{paused});
  return Status::kOk;
}

}  // namespace tessera::inventory
