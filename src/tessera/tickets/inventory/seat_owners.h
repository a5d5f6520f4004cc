#pragma once

#include <vector>

#include "tessera/tickets/inventory/event_state.h"

namespace tessera::inventory {

// Which hold or order has each seat. The sale does not keep this up, since few events are ever
// asked. Each question first takes in the holds and orders that are new since the last.
//
// Neither ever gains a seat, so a seat that is taken belongs to the newest that has had it.
class SeatOwners {
 public:
  // The seat must be held.
  [[nodiscard]] HoldNumber hold_of(api::SeatNumber seat, const EventState& state);
  // The seat must be sold.
  [[nodiscard]] OrderNumber order_of(api::SeatNumber seat, const EventState& state);

 private:
  std::vector<HoldNumber> holds_;  // By seat.
  std::vector<OrderNumber> orders_;
  HoldNumber holds_seen_ = 0;
  OrderNumber orders_seen_ = 0;
};

}  // namespace tessera::inventory
