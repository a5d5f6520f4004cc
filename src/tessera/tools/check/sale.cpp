#include "tessera/tools/check/sale.h"

#include <algorithm>

#include "tessera/tools/check/places.h"
#include "tessera/tools/check/record.h"

namespace tessera::check {

using api::ChangeKind;
using api::Places;
using api::Result;
using api::SeatState;
using api::Status;

namespace {

// Empty if the part is invalid.
std::optional<Places> tidy_part(const Places& part) {
  return count_of(part) == 0 ? std::nullopt : tidy(part);
}

api::Standing standing(uint16_t pool, int count) {
  return count > 0 ? api::Standing{pool, static_cast<uint16_t>(count)} : api::Standing{};
}

}  // namespace

Sale::Sale(api::EventId id, const Kin& kin, const api::Manifest& manifest, Bytes packed_manifest,
           bool keep_feed, uint64_t base, const Disclosure& disclosure)
    : id_(id),
      kin_(kin),
      base_(base),
      editions_{{manifest.terms}},
      packed_manifest_(std::move(packed_manifest)),
      keep_feed_(keep_feed),
      disclosure_(disclosure) {
  for (const api::Tier& tier : manifest.tiers) editions_[0].prices.push_back(tier.price);
  venue_.grow(manifest);
  seating_ = {digest_of(encode(manifest.sections)),
              {},
              manifest.sections.size(),
              static_cast<uint32_t>(venue_.seats().size())};
  for (const api::Tier& tier : manifest.tiers) seating_.tiers.push_back(tier.name);
  for (const api::Channel& channel : manifest.channels) set_aside(channel);
}

Result Sale::apply(const api::Command& command, const Circumstances& circumstances) {
  at_ = circumstances;
  Result result = std::visit(
      [this]<class T>(const T& typed) -> Result {
        if constexpr (api::CatalogueCommand<T> || api::PlacementCommand<T> || api::FeedCommand<T> ||
                      std::same_as<T, api::CreateEvent>) {
          return Status::kInvalid;
        } else {
          return run(typed);
        }
      },
      command);
  at_ = {at_.now};
  return result;
}

const Sale::Channel* Sale::channel_named(const std::string& name) const {
  static const Channel kGeneralSale;
  if (name.empty()) return &kGeneralSale;
  return channels_.contains(name) ? &channels_.at(name) : nullptr;
}

api::SaleState Sale::sale_state(const Channel& channel) const {
  if (cancelled_) return api::SaleState::kCancelled;
  const api::Terms& terms = editions_.back().terms;
  if (at_.now < (channel.opens_at != 0 ? channel.opens_at : terms.opens_at))
    return api::SaleState::kNotOpen;
  const UnixMs closes_at = channel.closes_at != 0 ? channel.closes_at : terms.closes_at;
  if (closes_at != 0 && at_.now >= closes_at) return api::SaleState::kClosed;
  return paused_ || (series() != nullptr && series()->paused_) ? api::SaleState::kPaused
                                                               : api::SaleState::kOpen;
}

Status Sale::may_hold(const Places& places, const Channel* channel) const {
  if (!venue_.has(places)) return Status::kUnknownSeat;
  if (channel == nullptr) return Status::kUnknownChannel;
  constexpr std::array kBySaleState = {Status::kOk, Status::kNotOpen, Status::kClosed,
                                       Status::kPaused, Status::kCancelled};
  return kBySaleState.at(static_cast<size_t>(sale_state(*channel)));
}

Result Sale::run(const api::HoldSeats& command) {
  if (const Status status = note_replaced(command.buyer, command.replaces); status != Status::kOk)
    return status;
  const auto places = tidy({command.seats, command.standing});
  if (!places || places->seats.empty() || count_of(*places) > api::kMaxPlacesPerHold) {
    return Status::kInvalid;
  }
  const Channel* channel = channel_named(command.channel);
  if (const Status status = may_hold(*places, channel); status != Status::kOk) return status;
  api::SeatRuns taken =
      seats_where(places->seats, [&](const auto& seat) { return !seat.free_in(channel->number); });
  if (!taken.empty()) return api::Conflict{std::move(taken), revision()};
  return grant(command.buyer, *places, *channel);
}

Result Sale::run(const api::HoldBest& command) {
  if (const Status status = note_replaced(command.buyer, command.replaces); status != Status::kOk)
    return status;
  if (command.count < 1 || command.count > api::kMaxParty ||
      uint32_t{command.count} + command.standing.count > api::kMaxPlacesPerHold) {
    return Status::kInvalid;
  }
  Places places{.standing = standing(command.standing.pool, command.standing.count)};
  if (!venue_.has_section_and_tier(command)) return Status::kUnknownSeat;
  const Channel* channel = channel_named(command.channel);
  if (const Status status = may_hold(places, channel); status != Status::kOk) return status;
  if (venue_.free_seats(command, channel->number) < command.count) {
    return venue_.has_seats(command) ? sold_out(venue_.held_seats(command)) : Status::kNoSeats;
  }
  if (const auto first = venue_.best_adjacent(command, channel->number)) {
    places.seats = {{*first, command.count}};
  } else if (command.allow_split) {
    places.seats = venue_.lowest_free(command, channel->number);
  } else {
    return Status::kNoAdjacent;
  }
  return grant(command.buyer, places, *channel);
}

Result Sale::run(const api::HoldStanding& command) {
  if (const Status status = note_replaced(command.buyer, command.replaces); status != Status::kOk)
    return status;
  const Places places{.standing = command.standing};
  if (count_of(places) == 0 || count_of(places) > api::kMaxPlacesPerHold) return Status::kInvalid;
  const Channel* channel = channel_named(command.channel);
  if (const Status status = may_hold(places, channel); status != Status::kOk) return status;
  return grant(command.buyer, places, *channel);
}

Result Sale::sold_out(uint32_t held) const {
  if (held == 0 || at_.older_format_gave(Status::kSoldOut)) return Status::kSoldOut;
  return api::SoldOut{held};
}

// The seats are free.
Result Sale::grant(api::BuyerId buyer_id, const Places& places, const Channel& channel) {
  const api::Terms& terms = editions_.back().terms;
  const auto [pool, standing_count] = places.standing;
  if (standing_count > 0 && venue_.pools()[pool].seen_by(channel.number).free < standing_count)
    return sold_out(venue_.pools()[pool].held);
  if (channel.number == 0 && is_wanted(places)) return Status::kOthersWaiting;
  const auto more = static_cast<int64_t>(count_of(places));
  const auto [where, fewer] = replaced_.value_or(std::pair(this, 0));
  if (is_too_much(buyer_id, more - (where == this ? fewer : 0))) return Status::kOverLimit;
  if (only_trying_) return api::Held{.places = places};
  if (is_too_much_for_series(buyer_id, more - fewer)) return Status::kOverSeriesLimit;
  api::Held held = enter_hold(buyer_id, places, channel, terms.hold_ms);
  holds_.back().for_exchange = replaced_.has_value();
  return held;
}

// A package's part has no ID, and is not listed among its buyer's holds.
api::Held Sale::enter_hold(api::BuyerId buyer_id, const Places& places, const Channel& channel,
                           uint64_t hold_ms) {
  catch_up();
  Buyer& buyer = buyers_[buyer_id];
  const api::HoldId id = at_.new_hold.value_or(api::HoldId{});
  const UnixMs deadline = at_.now + hold_ms;
  const api::Money total = price_of(places, revision());
  holds_.push_back({.info = {id, buyer_id, places, total, deadline - still_ms_, revision()},
                    .created = at_.now - still_ms_,
                    .buyers_previous = buyer.newest_hold,
                    .channel = channel.number});
  const auto number = static_cast<uint32_t>(holds_.size());
  buyer.places += count_of(places);
  if (at_.new_hold) hold_numbers_[id.value] = buyer.newest_hold = number;
  deadlines_.emplace(deadline - still_ms_, number);
  venue_.claim(places, channel.number, SeatState::kFree, SeatState::kHeld);
  if (channel.number != 0 && places.standing.count > 0)
    note({.kind = ChangeKind::kUnblocked,
          .time = at_.now,
          .places = {{}, places.standing},
          .revision = revision()});
  note({ChangeKind::kHeld, at_.now, places, number, 0, deadline, 0, revision()});
  return {id, places, total, hold_ms, revision()};
}

Result Sale::run(const api::Extend& command) {
  const uint32_t number = number_of(command.hold);
  if (status_of(number) != Status::kOk) return status_of(number);
  catch_up();
  for_each_part(number, [](Sale& date, uint32_t /*part*/) { date.catch_up(); });
  const Hold& hold = holds_[number - 1];
  const uint64_t left_ms = info_of(hold).deadline - at_.now;
  const auto left_under = [&](const api::Terms& terms) {
    const uint64_t cap_ms = terms.max_hold_ms != 0 ? terms.max_hold_ms : 2 * terms.hold_ms;
    const UnixMs latest = std::max(at_.now, hold.created + still_ms_ + cap_ms);
    return std::max(left_ms, std::min(command.for_ms, latest - at_.now));
  };
  api::Extended extended{left_under(editions_[counted(hold.info.revision)].terms)};
  if (!at_.older_format_gave(extended))
    extended.expires_in_ms = std::max(extended.expires_in_ms, left_under(editions_.back().terms));
  if (extended.expires_in_ms > left_ms) extend(number, at_.now + extended.expires_in_ms);
  return extended;
}

void Sale::extend(uint32_t number, UnixMs deadline) {
  api::HoldInfo& hold = holds_[number - 1].info;
  hold.deadline = deadline - still_ms_;
  deadlines_.emplace(hold.deadline, number);
  note({ChangeKind::kExtended, at_.now, {}, number, 0, deadline, 0, hold.revision});
  for_each_part(number, [deadline](Sale& date, uint32_t part) { date.extend(part, deadline); });
}

Result Sale::run(const api::Release& command) {
  const auto part = command.part ? tidy_part(*command.part) : std::nullopt;
  if (command.part && !part) return Status::kInvalid;
  const uint32_t number = number_of(command.hold);
  if (status_of(number) != Status::kOk) return status_of(number);
  const Places& held = holds_[number - 1].info.places;
  if (part && !includes(held, *part)) return Status::kNotInHold;
  release(number, part.value_or(held));
  for_each_part(number, [](Sale& date, uint32_t own) {
    date.release(own, Places(date.holds_[own - 1].info.places));
  });
  return Status::kOk;
}

void Sale::release(uint32_t number, const Places& freed) {
  Hold& hold = holds_[number - 1];
  Places& held = hold.info.places;
  held = {without(held.seats, freed.seats),
          standing(held.standing.pool, held.standing.count - freed.standing.count)};
  hold.info.total = price_of(held, hold.info.revision);
  if (count_of(held) == 0) end_hold(hold, Status::kReleased);
  give_back(hold.info.buyer, hold.channel, SeatState::kHeld,
            {ChangeKind::kReleased, at_.now, freed, number, 0, 0, 0, hold.info.revision});
}

void Sale::end_hold(Hold& hold, Status why) {
  hold.status = why;
  if (hold.is_offer) --list_.value().live_offers;
}

Result Sale::run(const api::Purchase& command) {
  const uint32_t number = number_of(command.hold);
  const Status status = status_of(number);
  if (status == Status::kOk && holds_[number - 1].for_exchange) {
    const Status limits = may_have(holds_[number - 1].info.buyer, 0);
    if (limits != Status::kOk) return limits;
  }
  if (command.reference.size() > api::kMaxReferenceBytes) return Status::kInvalid;
  if (status != Status::kOk && status != Status::kAlreadyPurchased) return status;
  if (status == Status::kOk) {
    if (references_.contains(command.reference)) return Status::kReferenceTaken;
    sell_parts(number, sell(number, command.reference, at_.payload));
  }
  return receipt_of(holds_[number - 1].order);
}

api::Order& Sale::sell(uint32_t number, const std::string& reference, Checksum payload) {
  Hold& hold = holds_[number - 1];
  end_hold(hold, Status::kAlreadyPurchased);
  hold.order = next_order();
  if (!reference.empty()) references_[reference] = hold.order;
  orders_.push_back(
      {.info = {.id = hold.order,
                .buyer = hold.info.buyer,
                .reference = reference,
                .time = at_.now,
                .places = hold.info.places,
                .total = hold.info.total,
                .payload = payload_token(payload),
                .revision = hold.info.revision},
       .buyers_previous = std::exchange(buyers_[hold.info.buyer].newest_order, hold.order),
       .channel = hold.channel,
       .hold = number});
  venue_.claim(hold.info.places, hold.channel, SeatState::kHeld, SeatState::kSold);
  note(
      {ChangeKind::kSold, at_.now, hold.info.places, number, hold.order, 0, 0, hold.info.revision});
  return orders_.back().info;
}

size_t Sale::orders_through(api::OrderId id) const {
  if (counted(id) - 1 < orders_.size() && orders_[counted(id) - 1].info.id == id)
    return counted(id);
  return std::ranges::upper_bound(orders_, id, {}, [](const Order& one) { return one.info.id; }) -
         orders_.begin();
}

// No answer tells when the numbers leapt, so any time since the last order will do.
api::OrderId Sale::next_order() const {
  const api::OrderId next = orders_.empty() ? shown(1) : orders_.back().info.id + 1;
  const UnixMs since = orders_.empty() ? 0 : orders_.back().info.time;
  const uint64_t base = at_.new_order - 1;
  const bool has_leapt = at_.new_order > next && base >= leap_at(since) && base <= leap_at(at_.now);
  return has_leapt ? at_.new_order : next;
}

Result Sale::receipt_of(api::OrderId id) const {
  const api::Order& order = order_at(id).info;
  auto refunded = static_cast<uint32_t>(count_of(order.refunded));
  uint64_t places = count_of(order.places);
  if (!order.lineage.parts.empty()) {
    const Package& package = packages_.at(order_at(id).hold);
    std::tie(places, refunded) = std::pair(package.places, package.refunded);
  }
  if (refunded == places) return api::OrderRefunded{id};
  return api::Purchased{id, order.total, {refunded, order.refunded_total}, order.lineage.parts};
}

Result Sale::run(const api::Refund& command) {
  const auto part = command.part ? tidy_part(*command.part) : std::nullopt;
  if (command.part && !part) return Status::kInvalid;
  if (!has_order(command.order)) return Status::kUnknownOrder;
  const api::Order& order = order_at(command.order).info;
  const Places own = without(order.places, order.lineage.passed);
  const Places asked = part.value_or(own);
  if (!includes(own, asked)) return Status::kNotInOrder;
  const Channel* channel = channel_named(command.channel);
  if (channel == nullptr) return Status::kUnknownChannel;

  const Places freed = without(asked, order.refunded);
  const bool is_package = !order.lineage.parts.empty();
  const api::Refunded refunded =
      is_package ? refund_parts(order) : refund(order_at(order.id), freed, channel->number);
  const api::OrderId package = is_package ? order.id : order.lineage.package;
  if (package != 0 && refunded.places > 0)
    series()->note_in_package(package, refunded, ChangeKind::kRefunded);
  return refunded;
}

Places Sale::kept_of(const api::Order& order) {
  return without(without(order.places, order.refunded), order.lineage.passed);
}

api::Refunded Sale::refund(Order& whole, const Places& freed, ChannelNumber to) {
  if (count_of(freed) == 0) return {};
  if (to != 0) {
    if (!channels_at_revision_) channels_at_revision_ = manifest().channels;
    venue_.change(freed.seats, [to](Venue::Seat& seat) { seat.channel = to; });
  }
  api::Order& order = whole.info;
  order.refunded = without(order.places, without(without(order.places, order.refunded), freed));
  order.refunded_total = price_of(order.refunded, order.revision);
  give_back(order.buyer, whole.channel, SeatState::kSold,
            {ChangeKind::kRefunded, at_.now, freed, 0, order.id, 0, 0, order.revision});
  return {static_cast<uint32_t>(count_of(freed)), price_of(freed, order.revision)};
}

// 0 for a hold that was never issued.
uint32_t Sale::number_of(api::HoldId hold) const {
  const auto found = hold_numbers_.find(hold.value);
  return found == hold_numbers_.end() ? 0 : found->second;
}

Status Sale::status_of(uint32_t hold_number) const {
  return hold_number == 0 ? Status::kUnknownHold : holds_[hold_number - 1].status;
}

void Sale::give_back(api::BuyerId buyer, ChannelNumber channel, SeatState from,
                     const api::Change& change) {
  const Places& places = change.places;
  buyers_[buyer].places -= count_of(places);
  if (std::ranges::none_of(channels_,
                           [&](const auto& named) { return named.second.number == channel; }))
    channel = 0;
  venue_.claim(places, channel, from, SeatState::kFree);
  note(change);

  Places withheld{seats_where(places.seats, [](const auto& seat) { return !seat.free_in(0); })};
  if (places.standing.count > 0 && (channel != 0 || venue_.pools()[places.standing.pool].blocked)) {
    withheld.standing = places.standing;
  }
  if (count_of(withheld) > 0)
    note({.kind = ChangeKind::kBlocked,
          .time = change.time,
          .places = withheld,
          .revision = change.revision});
}

api::SeatRuns Sale::seats_where(const api::SeatRuns& runs,
                                const std::function<bool(const Venue::Seat&)>& test) const {
  api::SeatRuns others;
  for (const api::SeatRun run : runs) {
    for (api::SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
      if (test(venue_.seats()[seat])) api::append_run(others, {seat, 1});
    }
  }
  return others;
}

void Sale::note(api::Change change) {
  ++cursor_;
  if (!keep_feed_) return;
  change.hold_number = shown(change.hold_number);
  feed_.push_back(std::move(change));
  if (feed_.size() > api::kFeedRetention) feed_.pop_front();
}

}  // namespace tessera::check
