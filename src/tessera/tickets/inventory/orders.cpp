#include "tessera/tickets/inventory/orders.h"

#include "tessera/base/check.h"
#include "tessera/base/prefetch.h"

namespace tessera::inventory {

Orders::Orders() : by_reference_(0, Match{&orders_}, Match{&orders_}) {}

uint32_t Orders::hash_of(std::string_view reference) {
  return absl::Hash<std::string_view>()(reference);
}

OrderNumber Orders::of_hold(HoldNumber hold) const {
  const auto found = by_hold_.find(hold);
  return found == by_hold_.end() ? 0 : found->second;
}

OrderNumber Orders::of_reference(std::string_view reference) const {
  const auto found = by_reference_.find(Sought{hash_of(reference), reference});
  return found == by_reference_.end() ? 0 : found->order;
}

OrderNumber Orders::add(Order order) {
  TESSERA_CHECK(count() < UINT32_MAX);
  const Order& added = orders_.push_back(std::move(order));
  by_hold_.emplace(added.hold, count());
  if (!added.reference.empty()) by_reference_.insert(Indexed{hash_of(added.reference), count()});
  return count();
}

void Orders::prefetch_add(HoldNumber hold, uint32_t reference_hash) const {
  prefetch_key(by_hold_, hold);
  prefetch_key(by_reference_, Indexed{reference_hash});
  if (const Order* next = orders_.end_address()) prefetch(next, sizeof(Order));
}

}  // namespace tessera::inventory
