#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "tessera/tickets/api/types.h"
#include "tessera/tickets/inventory/stable_vector.h"

namespace tessera::inventory {

// Counts the buyers of a waiting list from 0, in the order in which they first joined.
using EntryNumber = uint32_t;
// Counts the different things that a list's buyers have asked for.
using QueueNumber = uint32_t;

// One buyer's newest request to a waiting list. The order of Stage is no part of any encoding.
struct Entry {
  enum Stage : uint8_t { kWaiting, kOffered, kLeft, kOverLimit };

  api::BuyerId buyer = 0;
  uint32_t place = 0;  // In its queue while it waits, and among the list's offers afterwards.
  QueueNumber queue : 29 = 0;
  uint32_t stage : 2 = kLeft;
  uint32_t in_draw : 1 = 0;
};
static_assert(sizeof(Entry) == 16);

// A waiting list's entries, by number and by buyer. None is ever removed.
class Entries {
 public:
  [[nodiscard]] uint32_t size() const { return entries_.size(); }
  Entry& operator[](EntryNumber number) { return entries_[number]; }
  const Entry& operator[](EntryNumber number) const { return entries_[number]; }

  [[nodiscard]] std::optional<EntryNumber> find(api::BuyerId buyer) const;
  // The same, but it adds an entry for a new buyer.
  EntryNumber enter(api::BuyerId buyer);
  void prefetch_find(api::BuyerId buyer) const;

 private:
  // The index keeps the buyers' hashes, so that it can grow without visiting each entry.
  struct Indexed {
    uint32_t hash = 0;
    EntryNumber number = 0;
  };
  struct Sought {
    Sought(api::BuyerId wanted, const Entries& all);
    api::BuyerId buyer;
    const Entries& entries;
    uint32_t hash;
    size_t table;
  };
  // Both the hash and the equality.
  struct Match {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return absl::Hash<uint32_t>()(key.hash); }
    bool operator()(Indexed a, Indexed b) const { return a.number == b.number; }
    bool operator()(Indexed a, const Sought& b) const {
      return a.hash == b.hash && b.entries[a.number].buyer == b.buyer;
    }
  };

  // Each table grows by itself, so that even a full list never pauses for a millisecond.
  static constexpr size_t kTables = 256;

  StableVector<Entry> entries_;
  std::array<absl::flat_hash_set<Indexed, Match, Match>, kTables> by_buyer_;
};

}  // namespace tessera::inventory
