#pragma once

#include "tessera/tickets/api/waiting_list.h"
#include "tessera/tickets/inventory/list_entries.h"

namespace tessera::inventory {

// The lower goes first, and among equal ones the lower buyer. An entry from the draw has its lot,
// and later ones count on from kFirstLateRank.
using Rank = uint64_t;
constexpr Rank kFirstLateRank = Rank{1} << api::kLotBits;

// The waiting entries that ask for the same, by rank. It keeps each one's Entry::place up to date.
//
// It is a heap, because a random lot nearly always stays where it is added, at the end, so joining
// touches no memory that is out of the cache. A sorted tree would miss the cache at every level.
class ListQueue {
 public:
  struct [[gnu::packed, gnu::aligned(4)]] Node {
    Rank rank = 0;
    EntryNumber entry = 0;
  };

  [[nodiscard]] bool empty() const { return heap_.size() == 0; }
  // Place 0 has the first.
  [[nodiscard]] Node at(uint32_t place) const { return heap_[place]; }

  void add(Node node, Entries& entries);
  void remove(uint32_t place, Entries& entries);

 private:
  // A full list is then eight levels deep.
  static constexpr uint32_t kChildren = 8;

  // Puts the node in the empty place, or as far above or below it as the order needs.
  void settle(Node node, uint32_t place, Entries& entries);

  PagedVector<Node> heap_;
};

}  // namespace tessera::inventory
