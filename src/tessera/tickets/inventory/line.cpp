#include "tessera/tickets/inventory/line.h"

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/list_supply.h"

namespace tessera::inventory {
namespace {

// A scope's key has 16 bits each for a pool, a section and a tier, which are 0 for none or any.
uint64_t key_of_seats(std::optional<uint16_t> section, std::optional<uint16_t> tier) {
  return uint64_t{section ? *section + 1U : 0} << 16 | (tier ? *tier + 1U : 0);
}
uint64_t key_of_pool(uint16_t pool) { return uint64_t{pool + 1U} << 32; }

}  // namespace

uint32_t Line::position_of(const Entry& entry) const {
  return positions_.position_of(queues_[entry.queue].waiting.at(entry.place).rank);
}

QueueNumber Line::queue_for(const api::Wanted& wanted, bool had_offer) {
  const uint64_t scope_key = wanted.standing.count > 0
                                 ? key_of_pool(wanted.standing.pool)
                                 : key_of_seats(wanted.best.section, wanted.best.tier);
  const uint64_t key = scope_key << 16 | wanted.count() << 2 | (wanted.best.allow_split ? 2 : 0) |
                       (had_offer ? 1 : 0);
  const auto [queue, is_new] = queues_by_key_.try_emplace(key, queues_.size());
  if (!is_new) return queue->second;
  const auto [scope, is_new_scope] = scopes_by_key_.try_emplace(scope_key, scopes_.size());
  if (is_new_scope) scopes_.push_back({});
  scopes_[scope->second].queues.push_back(queue->second);
  queues_.push_back({wanted, scope->second, had_offer});
  return queue->second;
}

EntryNumber Line::join(api::BuyerId buyer, const api::Wanted& wanted, std::optional<Rank> lot) {
  const EntryNumber number = entries_.enter(buyer);
  const bool had_offer = entries_[number].had_offer != 0;
  const QueueNumber queue = queue_for(wanted, had_offer);
  entries_[number] = {buyer, 0, queue, Entry::kWaiting, lot.has_value(), had_offer};
  const Rank rank = lot ? *lot : next_late_rank_++;
  queues_[queue].waiting.add({rank, number}, entries_);
  positions_.add(rank);
  if (entries_[number].place == 0) reset_bid(queues_[queue].scope);
  return number;
}

Entry& Line::take_out(EntryNumber number) {
  Entry& entry = entries_[number];
  ListQueue& queue = queues_[entry.queue].waiting;
  positions_.remove(queue.at(entry.place).rank);
  queue.remove(entry.place, entries_);
  return entry;
}

template <class Visit>
bool Line::any_scope_of(const api::Places& places, const Layout& layout, Visit visit) const {
  const auto known = [&](uint64_t key) {
    const auto found = scopes_by_key_.find(key);
    return found != scopes_by_key_.end() && visit(found->second);
  };
  bool done = places.standing.count > 0 && known(key_of_pool(places.standing.pool));
  layout.for_each_piece(places.seats, [&](uint32_t strip, api::SeatRun /*piece*/) {
    const auto in = [&](std::optional<uint16_t> section) {
      return known(key_of_seats(section, {})) ||
             known(key_of_seats(section, layout.strips[strip].tier));
    };
    done = done || in({});
    // A buyer may have named the section by any of its parts.
    uint16_t part = layout.parts[layout.strips[strip].section].first;
    do {
      done = done || in(part);
    } while ((part = layout.parts[part].next) != 0);
  });
  return done;
}

void Line::set_bid(ScopeNumber scope, std::optional<Bid> bid) {
  std::optional<Bid>& own = scopes_[scope].bid;
  if (own == bid) return;
  if (own) bids_.erase(*own);
  if (bid) bids_.insert(*bid);
  own = bid;
}

void Line::note_freed(const api::Places& places, const Layout& layout) {
  any_scope_of(places, layout, [&](ScopeNumber scope) {
    reset_bid(scope);
    return false;
  });
}

void Line::note_any_freed() {
  for (ScopeNumber scope = 0; scope < scopes_.size(); ++scope) reset_bid(scope);
}

Line::Turn Line::turn_of(const Queue& queue) const {
  const ListQueue::Node head = queue.waiting.at(0);
  return {{head.rank, entries_[head.entry].buyer, queue.scope}, head.entry};
}

bool Line::is_awaited(const api::Places& places, Bid behind, const Layout& layout,
                      const Stock& stock) const {
  if (TESSERA_PLANTED("awaited_seat_retaken")) return false;
  const auto anybody_awaits = [&](const api::Places& place, uint32_t room) {
    return any_scope_of(place, layout, [&](ScopeNumber scope) {
      Supply supply(stock, layout);
      return std::ranges::any_of(scopes_[scope].queues, [&](QueueNumber number) {
        const Queue& queue = queues_[number];
        return !queue.waiting.empty() && supply.awaits(queue.wanted, room) &&
               turn_of(queue).bid < behind;
      });
    });
  };
  if (places.standing.count > 0 && anybody_awaits({{}, places.standing}, 0)) return true;
  for (const api::SeatRun run : places.seats) {
    for (api::SeatNumber seat = run.first; seat < run.first + run.count;) {
      const api::SeatRun room = room_around(seat, stock, layout);
      if (anybody_awaits({{{seat, 1}}}, room.count)) return true;
      seat = room.first + room.count;
    }
  }
  return false;
}

std::optional<Line::Turn> Line::review(ScopeNumber scope, const Layout& layout,
                                       const Stock& stock) {
  std::optional<Bid> bid;
  std::optional<Turn> first;
  Supply supply(stock, layout);
  for (const QueueNumber number : scopes_[scope].queues) {
    const Queue& queue = queues_[number];
    if (queue.waiting.empty() || (first && first->bid.rank < queue.waiting.at(0).rank) ||
        !supply.has(queue.wanted)) {
      continue;
    }
    const Turn turn = turn_of(queue);
    if (first && first->bid < turn.bid) continue;
    bid = std::min(turn.bid, bid.value_or(turn.bid));
    if (queue.had_offer && is_awaited(supply.places_for(queue.wanted), turn.bid, layout, stock)) {
      TESSERA_MARK("a second offer waits for an earlier entry");
      continue;
    }
    first = turn;
    if (TESSERA_PLANTED("list_out_of_turn")) break;
  }
  set_bid(scope, bid);
  return first;
}

std::optional<EntryNumber> Line::first_to_fit(const Layout& layout, const Stock& stock) {
  std::optional<Turn> first;
  for (auto next = bids_.begin(); next != bids_.end() && (!first || *next < first->bid);) {
    const Bid bid = *next;
    const std::optional<Turn> turn = review(bid.scope, layout, stock);
    if (turn && (!first || turn->bid < first->bid)) first = turn;
    next = bids_.upper_bound(bid);
  }
  return first ? std::optional(first->entry) : std::nullopt;
}

bool Line::wants(const api::Places& places, const Layout& layout, const Stock& stock) {
  if (waiting() == 0) return false;
  const auto has_one_that_fits = [&](ScopeNumber scope) {
    return scopes_[scope].bid && review(scope, layout, stock);
  };
  if (may_fit() && any_scope_of(places, layout, has_one_that_fits)) return true;
  if (!is_awaited(places, {.rank = UINT64_MAX}, layout, stock)) return false;
  TESSERA_MARK("a direct hold asks for an awaited place");
  return true;
}

}  // namespace tessera::inventory
