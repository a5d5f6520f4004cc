#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "tessera/tickets/inventory/list_positions.h"
#include "tessera/tickets/inventory/stable_vector.h"
#include "tessera/tickets/inventory/stock.h"

namespace tessera::inventory {

// A waiting list's entries, and which of those that wait is the first to fit the free places.
//
// Entries that ask for the same share a queue, in which only the first matters. Queues that draw on
// the same places share a scope: a section and a tier, either of which may be "any", or a pool. So
// the venue bounds both numbers, whatever buyers ask for.
//
// An entry that lacks its places awaits each free one that it could use if the held ones came back.
// Such a place goes to no direct hold, and to no later entry of a buyer who has had an offer.
// Otherwise a bot could keep a pair from all who want two, by releasing and retaking one seat at a
// time. Those buyers have queues of their own, so that they hold up nobody's first turn.
//
// Each scope in which something may fit has a bid: no entry that has its places there is ahead of
// it. Taking places leaves all bids true. Freeing places, or joining, resets those of a few scopes.
// So finding an offer looks at a few scopes, and an entry that lacks its places costs nothing while
// it waits. One whose places are awaited keeps its scope's bid, since almost any change may end
// that. Bids are only a cache, and differ between replicas.
class Line {
 public:
  [[nodiscard]] const Entries& entries() const { return entries_; }
  [[nodiscard]] uint32_t waiting() const { return positions_.waiting(); }
  [[nodiscard]] const api::Wanted& wanted_in(QueueNumber queue) const {
    return queues_[queue].wanted;
  }
  // The entry must be waiting.
  [[nodiscard]] uint32_t position_of(const Entry& entry) const;

  // The buyer must not be waiting. Without a lot, it goes to the back.
  EntryNumber join(api::BuyerId buyer, const api::Wanted& wanted, std::optional<Rank> lot);
  // For a waiting entry. The caller gives it its new stage.
  Entry& take_out(EntryNumber number);

  // One of these must come whenever places become free in the general sale.
  void note_freed(const api::Places& places, const Layout& layout);
  void note_any_freed();

  // False only if nothing fits. It takes no time.
  [[nodiscard]] bool may_fit() const { return !bids_.empty(); }
  [[nodiscard]] std::optional<EntryNumber> first_to_fit(const Layout& layout, const Stock& stock);
  // Whether any of the free places lies in the scope of an entry that fits, or is awaited.
  [[nodiscard]] bool wants(const api::Places& places, const Layout& layout, const Stock& stock);

 private:
  using ScopeNumber = uint32_t;
  struct Bid {
    Rank rank = 0;
    api::BuyerId buyer = 0;
    ScopeNumber scope = 0;
    auto operator<=>(const Bid&) const = default;
  };
  struct Scope {
    std::vector<QueueNumber> queues;
    std::optional<Bid> bid;
  };
  struct Queue {
    api::Wanted wanted;
    ScopeNumber scope = 0;
    bool had_offer = false;  // As in Entry.
    ListQueue waiting;
  };
  struct Turn {
    Bid bid;
    EntryNumber entry = 0;
  };

  QueueNumber queue_for(const api::Wanted& wanted, bool had_offer);
  // That of its first entry, which it must have.
  [[nodiscard]] Turn turn_of(const Queue& queue) const;
  // Calls visit(number) for each known scope that has some of the places, until it returns true.
  template <class Visit>
  bool any_scope_of(const api::Places& places, const Layout& layout, Visit visit) const;
  void set_bid(ScopeNumber scope, std::optional<Bid> bid);
  void reset_bid(ScopeNumber scope) { set_bid(scope, Bid{.scope = scope}); }
  // Makes the scope's bid exact. Returns its first entry that fits.
  std::optional<Turn> review(ScopeNumber scope, const Layout& layout, const Stock& stock);
  // Whether an entry that is ahead of `behind` awaits any of the free places.
  [[nodiscard]] bool is_awaited(const api::Places& places, Bid behind, const Layout& layout,
                                const Stock& stock) const;

  Entries entries_;
  ListPositions positions_;
  Rank next_late_rank_ = kFirstLateRank;
  StableVector<Queue> queues_;
  StableVector<Scope> scopes_;
  absl::flat_hash_map<uint64_t, QueueNumber> queues_by_key_;
  absl::flat_hash_map<uint64_t, ScopeNumber> scopes_by_key_;
  absl::btree_set<Bid> bids_;
};

}  // namespace tessera::inventory
