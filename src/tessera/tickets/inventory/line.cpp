#include "tessera/tickets/inventory/line.h"

#include "tessera/base/hooks.h"

namespace tessera::inventory {
namespace {

// A scope's key has 16 bits each for a pool, a section and a tier, which are 0 for none or any.
uint64_t key_of_seats(std::optional<uint16_t> section, std::optional<uint16_t> tier) {
  return uint64_t{section ? *section + 1U : 0} << 16 | (tier ? *tier + 1U : 0);
}
uint64_t key_of_pool(uint16_t pool) { return uint64_t{pool + 1U} << 32; }

// For the queues of one scope in turn. They share the count of its free seats, which is slow to
// find.
bool fits(const api::Wanted& wanted, const Stock& stock, std::optional<uint64_t>& free_in_scope) {
  const auto& [best, standing] = wanted;
  if (standing.count > 0) return stock.free_standing(standing.pool, kGeneralSale) >= standing.count;
  const FreeSeats& free = stock.free_seats();
  if (free.count() < best.count) return false;
  const FreeSeats::Filter filter{best.section, best.tier};
  if (free.first_room_for(best.count, filter)) return true;
  if (!best.allow_split) return false;
  if (!free_in_scope) free_in_scope = count_of(free.lowest(api::kMaxParty, filter));
  return *free_in_scope >= best.count;
}

}  // namespace

uint32_t Line::position_of(const Entry& entry) const {
  return positions_.position_of(queues_[entry.queue].waiting.at(entry.place).rank);
}

QueueNumber Line::queue_for(const api::Wanted& wanted) {
  const uint64_t scope_key = wanted.standing.count > 0
                                 ? key_of_pool(wanted.standing.pool)
                                 : key_of_seats(wanted.best.section, wanted.best.tier);
  const uint64_t key = scope_key << 16 | wanted.count() << 1 | (wanted.best.allow_split ? 1 : 0);
  const auto [queue, is_new] = queues_by_key_.try_emplace(key, queues_.size());
  if (!is_new) return queue->second;
  const auto [scope, is_new_scope] = scopes_by_key_.try_emplace(scope_key, scopes_.size());
  if (is_new_scope) scopes_.push_back({});
  scopes_[scope->second].queues.push_back(queue->second);
  queues_.push_back({wanted, scope->second});
  return queue->second;
}

EntryNumber Line::join(api::BuyerId buyer, const api::Wanted& wanted, std::optional<Rank> lot) {
  const EntryNumber number = entries_.enter(buyer);
  const QueueNumber queue = queue_for(wanted);
  entries_[number] = {buyer, 0, queue, Entry::kWaiting, lot.has_value()};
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

std::optional<EntryNumber> Line::review(ScopeNumber scope, const Stock& stock) {
  std::optional<Bid> best;
  std::optional<EntryNumber> first;
  std::optional<uint64_t> free_in_scope;
  for (const QueueNumber number : scopes_[scope].queues) {
    const Queue& queue = queues_[number];
    if (queue.waiting.empty()) continue;
    const ListQueue::Node head = queue.waiting.at(0);
    if ((best && best->rank < head.rank) || !fits(queue.wanted, stock, free_in_scope)) continue;
    const Bid bid{head.rank, entries_[head.entry].buyer, scope};
    if (best && *best < bid) continue;
    best = bid;
    first = EntryNumber{head.entry};
    if (TESSERA_PLANTED("list_out_of_turn")) break;
  }
  set_bid(scope, best);
  return first;
}

std::optional<EntryNumber> Line::first_to_fit(const Stock& stock) {
  while (!bids_.empty()) {
    const ScopeNumber scope = bids_.begin()->scope;
    const std::optional<EntryNumber> first = review(scope, stock);
    if (first && bids_.begin()->scope == scope) return first;
  }
  return std::nullopt;
}

bool Line::wants(const api::Places& places, const Layout& layout, const Stock& stock) {
  return may_fit() && any_scope_of(places, layout, [&](ScopeNumber scope) {
           return scopes_[scope].bid && review(scope, stock);
         });
}

}  // namespace tessera::inventory
