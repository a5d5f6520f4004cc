#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>

#include "tessera/base/checksum.h"
#include "tessera/tickets/inventory/holds.h"

namespace tessera::inventory {

// All of an order but its payload, which stays in the store.
struct Order {
  HoldNumber hold = 0;  // Tickets that are passed on keep theirs, and so their prices.
  api::BuyerId buyer = 0;
  UnixMs time = 0;
  api::Places places;
  api::Places gone;  // Refunded, or passed on.
  std::string reference;
  Checksum payload_checksum;  // Only of format 1. A later one could give away an erased payload.
  uint32_t payload_size = 0;
  OrderNumber older = 0;  // The buyer's previous order, or 0.
};

// An event's orders. The look-ups give 0 for none.
class Orders {
 public:
  Orders();
  // A copy's index would point into the original.
  Orders(const Orders&) = delete;
  Orders& operator=(const Orders&) = delete;
  ~Orders() = default;

  [[nodiscard]] OrderNumber count() const { return orders_.size(); }
  [[nodiscard]] bool has(uint64_t id) const { return id > 0 && id <= count(); }
  Order& operator[](OrderNumber id) { return orders_[id - 1]; }
  const Order& operator[](OrderNumber id) const { return orders_[id - 1]; }

  [[nodiscard]] OrderNumber of_hold(HoldNumber hold) const;
  [[nodiscard]] OrderNumber of_reference(std::string_view reference) const;
  OrderNumber add(Order order);

  static uint32_t hash_of(std::string_view reference);
  void prefetch_add(HoldNumber hold, uint32_t reference_hash) const;

 private:
  // The index of references keeps their hashes, so that it can grow without visiting each order.
  struct Indexed {
    uint32_t hash = 0;
    OrderNumber order = 0;
  };
  struct Sought {
    uint32_t hash;
    std::string_view reference;
  };
  // Both the hash and the equality.
  struct Match {
    using is_transparent = void;
    size_t operator()(const auto& key) const { return absl::Hash<uint32_t>()(key.hash); }
    bool operator()(Indexed a, Indexed b) const { return a.order == b.order; }
    bool operator()(Indexed a, Sought b) const {
      return a.hash == b.hash && (*orders)[a.order - 1].reference == b.reference;
    }
    const StableVector<Order>* orders;
  };

  StableVector<Order> orders_;
  absl::flat_hash_map<HoldNumber, OrderNumber> by_hold_;
  absl::flat_hash_set<Indexed, Match, Match> by_reference_;
};

}  // namespace tessera::inventory
