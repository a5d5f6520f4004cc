#pragma once

#include <absl/container/btree_set.h>

#include "tessera/tickets/api/result.h"
#include "tessera/tickets/inventory/holds.h"

namespace tessera::inventory {

// A refund or a change, with what it overwrote. With these, the orders as they are now give the
// whole feed of orders, so a purchase has nothing to write for it.
struct OrderEdit {
  using Growable = void;
  OrderNumber order = 0;
  api::RecordKind kind = api::RecordKind::kRefunded;
  UnixMs time = 0;
  uint64_t step = 0;  // Counts the event's orders and edits together, from 1.
  // The order's, just before.
  api::Places gone;
  api::Places passed;
  uint32_t package_parts = 0;
  api::Money package_refunded = 0;
};

// The refunds by which an event was cancelled. They are its last edits, since no order has anything
// left. Most differ only in their order, so they take four bytes each.
struct Cancellation {
  // As in OrderEdit.
  struct Before {
    OrderNumber order = 0;
    api::Places gone;
    api::Places passed;
  };

  UnixMs time = 0;
  uint64_t steps_before = 0;
  // Both ascend.
  std::vector<OrderNumber> orders;
  std::vector<Before> partly_gone;  // Those of `orders` that had lost some places already.
};

// An event's edits, oldest first.
class OrderEdits {
 public:
  [[nodiscard]] size_t count() const { return singles_.size() + cancellation_.orders.size(); }
  // How many have this step or an earlier one.
  [[nodiscard]] size_t count_through(uint64_t step) const;
  // Counts from 0.
  [[nodiscard]] OrderEdit at(size_t index) const;
  // The order's first edit that is not among the event's first `count`.
  [[nodiscard]] std::optional<OrderEdit> next_of(OrderNumber order, size_t count) const;

  [[nodiscard]] const std::vector<OrderEdit>& singles() const { return singles_; }
  [[nodiscard]] const Cancellation& cancellation() const { return cancellation_; }

  void add(OrderEdit edit);
  void end_with(Cancellation cancellation) { cancellation_ = std::move(cancellation); }

 private:
  std::vector<OrderEdit> singles_;
  absl::btree_set<std::pair<OrderNumber, size_t>> by_order_;  // Of `singles_`.
  Cancellation cancellation_;
};

}  // namespace tessera::inventory
