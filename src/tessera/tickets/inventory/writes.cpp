#include "tessera/tickets/inventory/writes.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"
#include "tessera/compat/inventory/quirks.h"
#include "tessera/tickets/inventory/held_seats.h"
#include "tessera/tickets/inventory/runs.h"
#include "tessera/tickets/inventory/waiting_list.h"

namespace tessera::inventory {

using api::Result;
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
  const auto price_of = [&](const api::Places& places) {
    return event.state().price_of(places, order.hold);
  };
  if (const Package* package = event.state().package_of(order.hold)) {
    if (package->refunded.places == package->places) return api::OrderRefunded{event.id_of(number)};
    return api::Purchased{event.id_of(number), package->total(), package->refunded,
                          package->shown_parts(event.id())};
  }
  const api::Places refunded = without(order.gone, event.state().lineage_of(number).passed);
  if (refunded == order.places) return api::OrderRefunded{event.id_of(number)};
  return api::Purchased{event.id_of(number),
                        price_of(order.places),
                        {static_cast<uint32_t>(count_of(refunded)), price_of(refunded)}};
}

api::Purchased Write::first_receipt_of(OrderNumber number) const {
  const Order& order = state_.orders()[number];
  return {event_.id_of(number), state_.price_of(order.places, order.hold)};
}

Result Write::sold_out(uint32_t held) const {
  if (held == 0 || quirk::kSoldOutIsBare.in(request_.format)) return Status::kSoldOut;
  return api::SoldOut{held};
}

Result Write::too_few(FreeSeats::Filter filter) const {
  const bool has_seats =
      quirk::kNoSeatsIsSoldOut.in(request_.format) || state_.stock().free_seats().has_seats(filter);
  return has_seats ? sold_out(held_seats(state_.stock(), state_.layout(), filter))
                   : Status::kNoSeats;
}

Status Write::refusal_in(api::SaleState sale) {
  // In the order of SaleState.
  constexpr std::array kStatuses = {Status::kOk, Status::kNotOpen, Status::kClosed, Status::kPaused,
                                    Status::kCancelled};
  return kStatuses[static_cast<size_t>(sale)];
}

Status Write::check_channel(std::string_view channel) {
  const Channels::Channel* found = state_.channels().find(channel);
  if (found == nullptr) return Status::kUnknownChannel;
  channel_ = found->id;
  return refusal_in(state_.sale_at(now_, found->opens_at, found->closes_at));
}

Result Write::run(api::HoldSeats& command) {
  if (command.seats.empty()) return Status::kInvalid;
  return hold_named(command.buyer, {std::move(command.seats), command.standing}, command.channel);
}

Result Write::run(api::HoldStanding& command) {
  return hold_named(command.buyer, {{}, command.standing}, command.channel);
}

Result Write::hold_named(api::BuyerId buyer, api::Places places, std::string_view channel) {
  if (!normalize(places) || count_of(places) > api::kMaxPlacesPerHold) return Status::kInvalid;
  if (!state_.layout().has(places)) return Status::kUnknownSeat;
  if (const Status sale = check_sale(channel); sale != Status::kOk) return sale;
  api::SeatRuns taken = Stock::where(
      places.seats, [&](api::SeatNumber seat) { return !state_.stock().is_free(seat, channel_); });
  if (!taken.empty()) return api::Conflict{std::move(taken), event_.shown_revision()};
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
      command.tier >= layout.unsold.tiers.size()) {
    return Status::kUnknownSeat;
  }
  if (const Status sale = check_sale(command.channel); sale != Status::kOk) return sale;
  const FreeSeats& free = state_.stock().free_seats(channel_);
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

Result Write::quote(api::BuyerId buyer, api::Wish& wish) {
  TESSERA_CHECK(state_.series() != nullptr);
  only_quotes_ = true;
  if (!wish.best) return hold_named(buyer, {std::move(wish.seats), wish.standing}, wish.channel);
  const auto [count, section, tier, allow_split] = *wish.best;
  api::HoldBest best{buyer, count, section, tier, allow_split, wish.standing, wish.channel};
  return run(best);
}

Status Write::make_offer(api::BuyerId buyer, const api::Wanted& wanted) {
  bond_ = Bond::kOffer;
  if (wanted.standing.count > 0) return status_of(hold_named(buyer, {{}, wanted.standing}, {}));
  const auto [count, section, tier, allow_split] = wanted.best;
  api::HoldBest best{buyer, count, section, tier, allow_split};
  return status_of(run(best));
}

void Write::prepare_hold(api::Standing standing, ChannelId channel) {
  event_.catch_up(now_);
  // Standing places have no names, so the feed must say that these were not among the free ones.
  if (channel != kGeneralSale && standing.count > 0 &&
      !quirk::kChannelHoldsUnshown.in(request_.format))
    event_.commit(now_, record::Shown{{{}, standing}, false, state_.revision()});
}

bool Write::is_wanted(const api::Places& places) {
  return bond_ != Bond::kOffer && channel_ == kGeneralSale && !TESSERA_PLANTED("hold_jumps_list") &&
         event_.list()->line().wants(places, state_.layout(), state_.stock());
}

Result Write::grant(api::BuyerId buyer, api::Places& places) {
  const Revision& newest = state_.newest();
  const api::Standing standing = places.standing;
  if (standing.count > 0 &&
      state_.stock().free_standing(standing.pool, channel_) < standing.count) {
    return sold_out(state_.stock().totals().pools[standing.pool].held);
  }
  if (event_.list() != nullptr && is_wanted(places)) [[unlikely]]
    return Status::kOthersWaiting;
  const auto count = static_cast<int64_t>(count_of(places));
  if (state_.passes_limit(buyer, count - replaced_.in_event)) return Status::kOverLimit;
  if (state_.series() != nullptr) [[unlikely]] {
    if (only_quotes_) return api::Held{.places = std::move(places)};
    if (state_.passes_series_limit(buyer, count - replaced_.in_series))
      return Status::kOverSeriesLimit;
  }
  const HoldNumber number = state_.holds().issued() + 1;
  if (channel_ != kGeneralSale || state_.frozen()) [[unlikely]]
    prepare_hold(standing, channel_);
  if (bond_ != Bond::kNone || state_.frozen()) [[unlikely]] {
    event_.commit(now_,
                  record::HeldTied{{number, buyer, places, channel_}, newest.terms.hold_ms, bond_});
  } else {
    event_.commit(now_, record::Held{number, buyer, places, channel_});
  }
  const api::Money total = state_.layout().price_of(places, newest);
  return api::Held{event_.new_id_of(number, cipher_), std::move(places), total,
                   newest.terms.hold_ms, event_.shown_revision()};
}

Result Write::run(api::Extend& command) {
  const Holds& holds = state_.holds();
  const HoldNumber number = event_.hold_of(command.hold, cipher_);
  const Slot slot = holds.find(number);
  if (slot == kNoSlot) return refusal_for(holds, number);

  event_.catch_up(now_);
  const Revision& granted = state_.terms_of(number);
  const Hold& hold = holds[slot];
  const UnixMs created = holds.first_deadline(hold) - granted.terms.hold_ms;
  UnixMs cap = created + granted.max_hold_ms();
  // The hold may be past both caps, if it was extended under a higher one in between.
  if (!quirk::kHoldKeepsItsCap.in(request_.format))
    cap = std::max({cap, created + state_.newest().max_hold_ms(), now_});
  const UnixMs deadline = now_ + std::min(command.for_ms, cap - now_);
  if (deadline > holds.deadline(hold)) event_.commit(now_, record::Extended{number, deadline});
  return api::Extended{holds.deadline(hold) - now_};
}

Result Write::run(api::Release& command) {
  if (command.part && !normalize(*command.part)) return Status::kInvalid;
  const Holds& holds = state_.holds();
  const HoldNumber number = event_.hold_of(command.hold, cipher_);
  const Slot slot = holds.find(number);
  if (slot == kNoSlot) return refusal_for(holds, number);

  const api::Places& held = holds[slot].places;
  if (command.part && !includes(held, *command.part)) return Status::kNotInHold;
  event_.commit_freeing(now_, record::Released{number, command.part ? *command.part : held},
                        number);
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
    return quirk::kRepeatGetsFirstReceipt.in(request_.format) ? first_receipt_of(order)
                                                              : receipt_of(event_, order);
  }
  if (orders.of_reference(command.reference) != 0) return Status::kReferenceTaken;

  event_.commit(now_, prepare_sale(number, holds[slot].places, command.reference));
  return first_receipt_of(orders.count());
}

record::Sold Write::prepare_sale(HoldNumber hold, const api::Places& places,
                                 std::string_view reference) {
  const OrderNumber order = state_.orders().count() + 1;
  const ByteView payload = request_.payload;
  if (!payload.empty()) event_.store().put(payload_key(event_.id(), order), payload);
  return {hold,
          places,
          order,
          reference,
          static_cast<uint32_t>(payload.size()),
          quirk::kept_checksum_of(request_)};
}

Result Write::run(api::Refund& command) {
  if (command.part && !normalize(*command.part)) return Status::kInvalid;
  const OrderNumber number = event_.order_of(command.order);
  if (number == 0) return Status::kUnknownOrder;
  const Order& order = state_.orders()[number];
  const api::Places& passed = state_.lineage_of(number).passed;
  const api::Places own = without(order.places, passed);
  if (command.part && !includes(own, *command.part)) return Status::kNotInOrder;
  const Channels::Channel* channel = state_.channels().find(command.channel);
  if (channel == nullptr) return Status::kUnknownChannel;

  const api::Places freed =
      without(command.part ? *command.part : own, without(order.gone, passed));
  const uint32_t count = count_of(freed);
  const api::Revision revision = state_.revision_of(order.hold);
  if (count > 0 && !quirk::kRefundLeavesNoEdit.in(request_.format)) {
    const ChannelId joined = freed.seats.empty() ? kGeneralSale : channel->id;
    event_.commit_freeing(now_, record::RefundedTied{number, freed, revision, joined}, order.hold);
  } else if (count > 0) {
    event_.commit_freeing(now_, record::Refunded{number, freed, revision}, order.hold);
  }
  return api::Refunded{count, state_.price_of(freed, order.hold)};
}

}  // namespace tessera::inventory
