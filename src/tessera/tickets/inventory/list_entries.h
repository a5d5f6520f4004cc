#pragma once

#include <array>

#include "tessera/tickets/api/types.h"
#include "tessera/tickets/inventory/paged_vector.h"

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
  QueueNumber queue : 28 = 0;
  uint32_t stage : 2 = kLeft;
  uint32_t in_draw : 1 = 0;
  uint32_t had_offer : 1 = 0;  // For this request, or for an earlier one of the buyer's.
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
  // The index is many tables. Each grows by itself, so even a full list pauses only briefly.
  static constexpr size_t kTables = 256;
  static constexpr EntryNumber kNone = UINT32_MAX;

  struct Sought {
    explicit Sought(api::BuyerId buyer);
    uint32_t hash;
    uint32_t table;
  };
  // With the buyer's hash, a table can grow without visiting each entry.
  struct Slot {
    uint32_t hash = 0;
    EntryNumber number = kNone;
  };
  // It probes linearly, for the reason that Buyers does: a key alone tells what to prefetch.
  struct Table {
    // That of the first slot with the hash whose number passes the test, or else an empty one.
    template <class Test>
    [[nodiscard]] size_t place_of(uint32_t hash, Test is_sought) const;
    void grow();

    std::vector<Slot> slots = std::vector<Slot>(1);  // At most three quarters full.
    size_t count = 0;
  };

  [[nodiscard]] size_t place_of(api::BuyerId buyer, Sought sought) const;

  PagedVector<Entry> entries_;
  std::array<Table, kTables> by_buyer_;
};

}  // namespace tessera::inventory
