#pragma once

#include <absl/hash/hash.h>

#include "tessera/base/prefetch.h"
#include "tessera/tickets/inventory/holds.h"

namespace tessera::inventory {

struct Buyer {
  api::BuyerId id = 0;
  uint32_t places = 0;
  Slot newest_hold = kNoSlot;
  OrderNumber newest_order = 0;

  [[nodiscard]] bool has_nothing() const {
    return newest_hold == kNoSlot && (places | newest_order) == 0;
  }
};

// The buyers who have a hold or an order in an event, or places in a series.
//
// It probes linearly, and a buyer with nothing is an empty place. Unlike in Abseil's tables, a key
// alone then tells which cache lines to prefetch, and buyers who leave cause no periodic rehash.
class Buyers {
 public:
  // One who has nothing, if absent.
  [[nodiscard]] const Buyer& get(api::BuyerId id) const { return table_[place_of(id)]; }
  // The buyer must be present.
  Buyer& at(api::BuyerId id) { return table_[place_of(id)]; }
  // Adds the buyer if absent, who must be given something before the next call.
  Buyer& enter(api::BuyerId id);
  // For a buyer who has just been left with nothing.
  void remove(Buyer& buyer);

  // In an order that differs between replicas.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const Buyer& buyer : table_) {
      if (!buyer.has_nothing()) visit(buyer);
    }
  }
  // The same. It may change a buyer, who must be left with something.
  template <class Visit>
  void for_each(Visit visit) {
    for (Buyer& buyer : table_) {
      if (!buyer.has_nothing()) visit(buyer);
    }
  }

  void prefetch_place(api::BuyerId id) const {
    prefetch(&table_[home_of(id)], 2 * kCacheLineBytes);
  }

 private:
  // Abseil's hash is seeded anew in each process, so IDs cannot be chosen to collide.
  [[nodiscard]] size_t home_of(api::BuyerId id) const {
    return absl::Hash<api::BuyerId>()(id) & mask_;
  }
  [[nodiscard]] size_t place_of(api::BuyerId id) const {
    size_t at = home_of(id);
    while (!table_[at].has_nothing() && table_[at].id != id) at = (at + 1) & mask_;
    return at;
  }
  void grow();

  size_t mask_ = 7;
  size_t count_ = 0;
  std::vector<Buyer> table_ = std::vector<Buyer>(mask_ + 1);  // At most half full.
};

}  // namespace tessera::inventory
