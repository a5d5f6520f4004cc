// The changes to an event, as its journal keeps them. Each is already decided, so applying it needs
// no rule. The same records rebuild the event after a restart and serve the change feed.
#pragma once

#include <variant>

#include "tessera/base/checksum.h"
#include "tessera/inventory/holds.h"

namespace tessera::inventory::record {

// Its deadline is its time plus the event's hold time.
struct Held {
  HoldNumber hold = 0;
  api::BuyerId buyer = 0;
  api::Places places;
};

struct Extended {
  HoldNumber hold = 0;
  UnixMs deadline = 0;
};

// The whole hold, or part of it.
struct Released {
  HoldNumber hold = 0;
  api::Places places;
};

struct Expired {
  HoldNumber hold = 0;
  api::Places places;
};

struct Sold {
  HoldNumber hold = 0;
  api::Places places;
  OrderNumber order = 0;
  std::string_view reference;
  uint32_t payload_size = 0;
  Checksum payload_checksum;
};

struct Refunded {
  OrderNumber order = 0;
  api::Places places;
};

struct Blocked {
  api::SeatRun seats;
  std::string_view reason;
};

struct Unblocked {
  api::SeatRun seats;
};

struct Paused {
  bool paused = false;
};

// Log time stepped back by this much.
struct Rewound {
  uint64_t ms = 0;
};

// The order is the encoding. The views point into a command or a page.
using Record = std::variant<Held, Extended, Released, Expired, Sold, Refunded, Blocked, Unblocked,
                            Paused, Rewound>;

}  // namespace tessera::inventory::record
