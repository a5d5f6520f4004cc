#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/event_state.h"

namespace tessera::inventory {

// An image of an event's state at one moment, written in steps while the sale goes on. All at once,
// a stadium's would stop the apply thread for milliseconds.
//
// An image has the holds, orders, blocks, revisions, channels and ties; the rest follows from them.
// If nothing changes meanwhile, equal states give equal bytes.
class ImageDraft {
 public:
  // The image will follow `start`. The state must outlive this.
  ImageDraft(const EventState& state, Bytes start);

  // Comes before the record is applied, and saves what that will change. False for a rarer kind of
  // record, before which the draft must be finished.
  template <class T>
  [[nodiscard]] bool make_way_for(const T& change) {
    using namespace record;
    if constexpr (api::OneOf<T, Extended, Released, Expired, Sold>) {
      write_hold(change.hold);
    } else if constexpr (std::same_as<T, SoldTied>) {
      write_hold(change.sold.hold);
    } else if constexpr (api::OneOf<T, Refunded, RefundedTied, Erased>) {
      keep_order(change.order);
    } else {
      return api::OneOf<T, Held, HeldTied, Shown, ShownRefund>;
    }
    return true;
  }

  // Does some tens of microseconds of the work. True once none is left.
  bool step();
  // Does all that is left. Call it last.
  [[nodiscard]] Bytes finish();

 private:
  // Unless it is written already, or is newer than the image.
  void write_hold(HoldNumber number);
  void keep_order(OrderNumber number);
  // Returns how many it wrote.
  size_t write_next_holds();

  const EventState& state_;
  Bytes image_;
  Bytes end_;
  HoldNumber last_hold_;
  HoldNumber next_hold_;
  Bytes fates_;  // Live only for the holds that are yet to be written.
  OrderNumber last_order_;
  OrderNumber orders_written_ = 0;
  absl::flat_hash_map<OrderNumber, Order> changed_orders_;  // As they were.
  bool at_orders_ = false;
};

}  // namespace tessera::inventory
