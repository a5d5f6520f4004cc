#pragma once

#include <string>

#include "tessera/base/check.h"
#include "tessera/base/digest.h"
#include "tessera/inventory/holds.h"

namespace tessera::inventory {

// All of an order but its payload, which stays in the store.
struct Order {
  HoldNumber hold = 0;
  api::BuyerId buyer = 0;
  UnixMs time = 0;
  api::Places places;
  api::Places refunded;
  std::string reference;
  Digest payload_digest;
  uint32_t payload_size = 0;
  api::OrderId older = 0;  // The buyer's previous order, or 0.
};

// An event's orders. The look-ups give 0 for none.
class Orders {
 public:
  Orders() = default;
  // A copy's index would point into the original.
  Orders(const Orders&) = delete;
  Orders& operator=(const Orders&) = delete;
  ~Orders() = default;

  [[nodiscard]] api::OrderId count() const { return orders_.size(); }
  [[nodiscard]] bool has(api::OrderId id) const { return id > 0 && id <= count(); }
  Order& operator[](api::OrderId id) { return orders_[id - 1]; }
  const Order& operator[](api::OrderId id) const { return orders_[id - 1]; }

  [[nodiscard]] api::OrderId of_hold(HoldNumber hold) const { return look_up(by_hold_, hold); }
  [[nodiscard]] api::OrderId of_reference(std::string_view reference) const {
    return look_up(by_reference_, reference);
  }

  api::OrderId add(Order order) {
    TESSERA_CHECK(count() < UINT32_MAX);
    const Order& added = orders_.emplace_back(std::move(order));
    by_hold_.emplace(added.hold, count());
    if (!added.reference.empty()) by_reference_.emplace(added.reference, count());
    return count();
  }

 private:
  template <class Map, class Key>
  static api::OrderId look_up(const Map& map, Key key) {
    const auto found = map.find(key);
    return found == map.end() ? 0 : found->second;
  }

  std::deque<Order> orders_;  // Never moves an order.
  absl::flat_hash_map<HoldNumber, api::OrderId> by_hold_;
  absl::flat_hash_map<std::string_view, api::OrderId> by_reference_;
};

}  // namespace tessera::inventory
