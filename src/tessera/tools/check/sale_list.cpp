// The model's waiting list, from docs/waiting-list.md.
#include <algorithm>

#include "tessera/tools/check/sale.h"

namespace tessera::check {
namespace {

using api::EntryState;
using api::Result;
using api::Status;

api::HoldBest hold_for(api::BuyerId buyer, const api::Best& best) {
  return {buyer, best.count, best.section, best.tier, best.allow_split};
}

EntryState state_of_offer(Status hold) {
  return hold == Status::kOk         ? EntryState::kOffered
         : hold == Status::kExpired  ? EntryState::kExpired
         : hold == Status::kReleased ? EntryState::kReleased
                                     : EntryState::kPurchased;
}

}  // namespace

// ---- Offers ----

bool Sale::has_places_for(const api::Wanted& wanted) const {
  if (const auto [pool, count] = wanted.standing; count > 0)
    return venue_.pools()[pool].seen_by(0).free >= count;
  const api::HoldBest hold = hold_for(0, wanted.best);
  return venue_.free_seats(hold, 0) >= hold.count &&
         (hold.allow_split || venue_.best_adjacent(hold, 0));
}

api::Places Sale::places_for(const api::Wanted& wanted) const {
  api::Places places{.standing = wanted.standing};
  if (const api::HoldBest hold = hold_for(0, wanted.best); hold.count > 0) {
    const std::optional<api::SeatNumber> first = venue_.best_adjacent(hold, 0);
    places.seats = first ? api::SeatRuns{{*first, hold.count}} : venue_.lowest_free(hold, 0);
  }
  return places;
}

bool Sale::awaits(const api::Wanted& wanted, const api::Places& places) const {
  if (has_places_for(wanted)) return false;
  if (const auto [pool, count] = wanted.standing; count > 0) {
    const api::Counts counts = venue_.pools()[pool].seen_by(0);
    return places.standing.count > 0 && places.standing.pool == pool &&
           counts.free + counts.held >= count;
  }
  const api::HoldBest hold = hold_for(0, wanted.best);
  for (const api::SeatRun run : places.seats) {
    for (api::SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
      if (!venue_.suits(venue_.seats()[seat], hold)) continue;
      if (hold.allow_split)
        return venue_.free_seats(hold, 0) + venue_.held_seats(hold) >= hold.count;
      if (venue_.is_among_unsold(seat, hold.count)) return true;
    }
  }
  return false;
}

bool Sale::fits(const Line::Entry& entry) {
  if (!has_places_for(entry.wanted)) return false;
  if (!entry.is_back) return true;
  const api::Places places = places_for(entry.wanted);
  return list_.value().line.first([&](const Line::Entry& other) {
    return other.rank < entry.rank && awaits(other.wanted, places);
  }) == nullptr;
}

bool Sale::is_wanted(const api::Places& places) {
  const auto wants_one = [&](const api::Wanted& wanted) {
    if (wanted.standing.count > 0)
      return places.standing.count > 0 && places.standing.pool == wanted.standing.pool;
    return !seats_where(places.seats, [&](const Venue::Seat& seat) {
              return venue_.suits(seat, hold_for(0, wanted.best));
            }).empty();
  };
  return list_ && list_->line.first([&](const Line::Entry& entry) {
    return (wants_one(entry.wanted) && fits(entry)) || awaits(entry.wanted, places);
  }) != nullptr;
}

void Sale::draw_if_due() {
  if (list_ && at_.now >= editions_.back().terms.opens_at) list_->line.draw();
}

uint32_t Sale::run_round(uint32_t most) {
  uint32_t taken = 0;
  for (; list_ && taken < std::min(most, api::kEntriesPerRound); ++taken) {
    if (sale_state({}) != api::SaleState::kOpen) break;
    if (list_->max_offers != 0 && list_->live_offers >= list_->max_offers) break;
    Line::Entry* entry = list_->line.first([this](const Line::Entry& one) { return fits(one); });
    if (entry == nullptr) break;
    const bool is_over = may_have(entry->buyer, entry->wanted.count()) != Status::kOk;
    list_->line.take_out(*entry, is_over ? EntryState::kOverLimit : EntryState::kOffered);
    if (!is_over) offer(*entry);
  }
  return taken;
}

void Sale::offer(Line::Entry& entry) {
  const api::Places places = places_for(entry.wanted);
  List& list = list_.value();
  entry.hold = holds_.size() + 1;
  at_.new_hold = unissued(list.line.id_of_offer(shown(entry.hold)));
  enter_hold(entry.buyer, places, {}, editions_.back().terms.hold_ms);
  at_.new_hold.reset();
  holds_.back().is_offer = true;
  ++list.live_offers;
  list.offers.push_back(entry);
}

// ---- Commands ----

Result Sale::run(const api::SetList& command) {
  if (series() == this) return Status::kInvalid;
  if (cancelled_) return Status::kCancelled;
  List& list = list_ ? *list_ : list_.emplace(List{Line(disclosure_)});
  list.max_offers = command.max_offers.value_or(list.max_offers);
  draw_if_due();
  return run(api::ReadList{});
}

Result Sale::run(const api::JoinList& command) {
  api::Wanted wanted = command.wanted;
  const bool stands = wanted.standing.count > 0;
  if (!stands) wanted.standing = {};
  if (wanted.count() == 0 || wanted.best.count > api::kMaxParty ||
      wanted.standing.count > api::kMaxPlacesPerHold || (stands && wanted.best != api::Best{})) {
    return Status::kInvalid;
  }
  if (!list_) return Status::kNoWaitingList;
  const api::HoldBest hold = hold_for(command.buyer, wanted.best);
  if (!venue_.has_section_and_tier(hold) || !venue_.has({{}, wanted.standing}))
    return Status::kUnknownSeat;
  if (cancelled_) return Status::kCancelled;
  if (sale_state({}) == api::SaleState::kClosed) return Status::kClosed;
  if (!stands && !venue_.has_seats(hold)) return Status::kNoSeats;

  Line& line = list_->line;
  const Line::Entry* last = line.find(command.buyer);
  if (last != nullptr) {
    const api::ListEntry now = entry_of(*last);
    if (now.state == EntryState::kWaiting && now.wanted == wanted) return now;
    if (now.state == EntryState::kWaiting || now.state == EntryState::kOffered)
      return Status::kAlreadyJoined;
  }
  if (const Status limits = may_have(command.buyer, wanted.count()); limits != Status::kOk)
    return limits;
  if (last == nullptr && line.entries().size() == api::kMaxListEntries) return Status::kListFull;
  return entry_of(line.join(command.buyer, wanted));
}

Result Sale::run(const api::LeaveList& command) {
  Line::Entry* entry = list_ ? list_->line.find(command.buyer) : nullptr;
  if (entry != nullptr && entry->state == EntryState::kWaiting) {
    list_.value().line.take_out(*entry, EntryState::kLeft);
  } else if (entry != nullptr && status_of(entry->hold) == Status::kOk) {
    release(entry->hold, api::Places(holds_[entry->hold - 1].info.places));
  }
  return run(api::ReadListEntry{command.buyer});
}

api::ListEntry Sale::entry_of(const Line::Entry& entry) const {
  api::ListEntry shown{.buyer = entry.buyer,
                       .wanted = entry.wanted,
                       .state = entry.state,
                       .in_draw = entry.in_draw,
                       .position = list_.value().line.position_of(entry),
                       .revision = revision()};
  if (entry.hold == 0) return shown;
  const Hold& hold = holds_[entry.hold - 1];
  shown.state = state_of_offer(hold.status);
  shown.order = hold.order;
  if (hold.status == Status::kOk) shown.hold = info_of(hold);
  return shown;
}

Result Sale::run(const api::ReadListEntry& command) {
  if (!list_) return Status::kNoWaitingList;
  const Line::Entry* entry = list_->line.find(command.buyer);
  return entry == nullptr ? Result(Status::kNotJoined) : entry_of(*entry);
}

Result Sale::run(const api::ReadList& /*command*/) {
  if (!list_) return Status::kNoWaitingList;
  api::ListInfo info = list_->line.info();
  info.offers = list_->offers.size();
  info.live_offers = list_->live_offers;
  info.max_offers = list_->max_offers;
  info.cursor = list_->offers.empty() ? 0 : shown(list_->offers.back().hold);
  return info;
}

Result Sale::run(const api::ReadOffers& command) {
  if (command.limit == 0) return Status::kInvalid;
  if (!list_) return Status::kNoWaitingList;
  const uint64_t after = counted(command.after);
  if (after > holds_.size() || shown(after) != command.after) return Status::kCursorTooOld;
  api::OfferPage page{.next = command.after};
  for (auto next = std::ranges::upper_bound(list_->offers, after, {}, &Line::Entry::hold);
       next != list_->offers.end() &&
       page.offers.size() < std::min(command.limit, api::kMaxItemsPerPage);
       ++next) {
    const Hold& hold = holds_[next->hold - 1];
    const api::HoldInfo live = hold.status == Status::kOk ? info_of(hold) : api::HoldInfo{};
    page.next = shown(next->hold);
    page.offers.push_back({page.next, hold.info.hold, next->buyer, next->wanted, next->in_draw,
                           state_of_offer(hold.status), live.places, live.total, live.deadline,
                           hold.info.revision});
  }
  return page;
}

Result Sale::run(const api::ExportList& command) {
  if (command.limit == 0) return Status::kInvalid;
  if (!list_) return Status::kNoWaitingList;
  const std::deque<Line::Entry>& entries = list_->line.entries();
  api::EntryPage page{.next = command.after};
  while (page.next < entries.size() &&
         page.entries.size() < std::min(command.limit, api::kMaxItemsPerPage))
    page.entries.push_back(entry_of(entries[page.next++]));
  return page;
}

ListTotals Sale::list_totals(api::BuyerId last_bot) const {
  if (!list_) return {};
  ListTotals totals{.offers = list_->offers.size()};
  const auto add = [last_bot](Split& to, api::BuyerId buyer, uint64_t count) {
    to.merge({count, buyer <= last_bot ? count : 0});
  };
  for (const Line::Entry& entry : list_->line.entries()) {
    if (totals.entries.all < list_->line.entries_at_draw()) add(totals.drawn, entry.buyer, 1);
    add(totals.entries, entry.buyer, 1);
  }
  for (const Order& order : orders_) {
    const uint64_t kept = count_of(kept_of(order.info));
    add(totals.places_sold, order.info.buyer, kept);
    if (order.hold != 0 && !holds_[order.hold - 1].is_offer) totals.places_sold_directly += kept;
  }
  return totals;
}

}  // namespace tessera::check
