#include "tessera/tickets/inventory/order_edits.h"

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::inventory {

size_t OrderEdits::count_through(uint64_t step) const {
  const size_t singles =
      std::ranges::upper_bound(singles_, step, {}, &OrderEdit::step) - singles_.begin();
  if (step <= cancellation_.steps_before) return singles;
  return singles + std::min(step - cancellation_.steps_before, cancellation_.orders.size());
}

OrderEdit OrderEdits::at(size_t index) const {
  if (index < singles_.size()) return singles_[index];
  index -= singles_.size();
  OrderEdit edit{.order = cancellation_.orders[index],
                 .kind = api::RecordKind::kRefunded,
                 .time = cancellation_.time,
                 .step = cancellation_.steps_before + index + 1};
  const auto before = std::ranges::lower_bound(cancellation_.partly_gone, edit.order, {},
                                               &Cancellation::Before::order);
  if (before != cancellation_.partly_gone.end() && before->order == edit.order) {
    edit.gone = before->gone;
    edit.passed = before->passed;
  }
  return edit;
}

std::optional<OrderEdit> OrderEdits::next_of(OrderNumber order, size_t count) const {
  const auto single = by_order_.lower_bound({order, count});
  if (single != by_order_.end() && single->first == order) return singles_[single->second];
  const std::vector<OrderNumber>& orders = cancellation_.orders;
  const auto found = std::ranges::lower_bound(orders, order);
  const size_t index = singles_.size() + (found - orders.begin());
  if (found == orders.end() || *found != order || index < count) return std::nullopt;
  return at(index);
}

void OrderEdits::add(OrderEdit edit) {
  TESSERA_CHECK(cancellation_.orders.empty());
  by_order_.emplace(edit.order, singles_.size());
  singles_.push_back(std::move(edit));
}

}  // namespace tessera::inventory
