// The changes to an event, as its journal keeps them. Each is already decided, so applying it needs
// no rule. The same records rebuild the event after a restart and serve the change feed.
#pragma once

#include <variant>

#include "tessera/base/checksum.h"
#include "tessera/tickets/inventory/holds.h"
#include "tessera/tickets/inventory/stock.h"
#include "tessera/tickets/inventory/ties.h"

namespace tessera::inventory::record {

// Its deadline is its time plus its revision's hold time.
struct Held {
  static constexpr size_t kFirstFields = 3;
  HoldNumber hold = 0;
  api::BuyerId buyer = 0;
  api::Places places;
  ChannelId channel = kGeneralSale;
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

// Only requests before format 6 write it. It has no record in the feed of orders.
struct Refunded {
  static constexpr size_t kFirstFields = 2;
  OrderNumber order = 0;
  api::Places places;
  api::Revision revision = 0;  // The order's, for the feed.
};

// These two are for seats that are free in the general sale, before or after. Their revision is
// the one whose prices the feed shows. Requests before format 3 give none.
struct Blocked {
  static constexpr size_t kFirstFields = 2;
  api::SeatRun seats;
  std::string_view reason;
  std::optional<api::Revision> revision;
};

struct Unblocked {
  static constexpr size_t kFirstFields = 1;
  api::SeatRun seats;
  std::optional<api::Revision> revision;
};

struct Paused {
  bool paused = false;
};

// Log time stepped back by this much.
struct Rewound {
  uint64_t ms = 0;
};

// It stepped forward by this much.
struct Returned {
  uint64_t ms = 0;
};

// Only for the feed: the general sale sees these places otherwise after the record before it, or
// they leave a channel for the hold that follows.
struct Shown {
  static constexpr size_t kFirstFields = 2;
  api::Places places;
  bool blocked = false;
  std::optional<api::Revision>
      revision;  // None after a record that frees places: it has that one's.
};

// Seats in any state and channel, and pools. None is blocked already, or all are.
struct Reblocked {
  bool blocked = false;
  api::SeatRuns seats;
  std::vector<uint16_t> pools;
  std::string_view reason;
};

// Each of the next three begins a revision.
struct Amended {
  static constexpr size_t kFirstFields = 3;
  api::Revision revision = 0;
  api::Terms terms;
  std::vector<api::Money> prices;
  std::optional<uint8_t> decimals;  // If it states them.
};

// The seats join those that the channel has. The window and the listed shares replace its own.
struct SetAside {
  api::Revision revision = 0;
  ChannelId id = 0;
  api::Channel channel;
};

struct Opened {
  api::Revision revision = 0;
  ChannelId id = 0;
  api::SeatRuns seats;
  bool ends = false;
};

struct Erased {
  OrderNumber order = 0;
};

// A hold with a time of its own, and more for its event's Ties.
struct HeldTied {
  using Growable = void;
  Held held;
  uint64_t for_ms = 0;
  Bond bond = Bond::kNone;
  std::optional<Package> package;
};

struct SoldTied {
  using Growable = void;
  Sold sold;
  api::Lineage lineage;
  std::vector<api::OrderId> part_orders;  // Of a package.
};

// In a series: what has happened to the parts of a package.
struct Repacked {
  using Growable = void;
  OrderNumber order = 0;
  api::Refunded refunded;
  std::optional<Package::Part> added;  // By an exchange.
  uint32_t added_places = 0;
};

// As Refunded, from format 6 on.
struct RefundedTied {
  using Growable = void;
  OrderNumber order = 0;
  api::Places places;
  api::Revision revision = 0;
  ChannelId channel = kGeneralSale;  // The seats join it, unless it is the general sale.
  api::RecordKind kind = api::RecordKind::kRefunded;  // For the feed of orders.
};

// Tickets leave one order for a new one, and stay sold.
struct Passed {
  using Growable = void;
  OrderNumber from = 0;
  api::BuyerId buyer = 0;
  Sold sold;
  api::Lineage lineage;
  bool after_refund = false;  // By the same change, which is one edit of the old order.
};

// Ends the sale, and refunds every order. The releases follow, as records of their own.
struct Cancelled {};

// Only for the feed: one of the refunds that Cancelled has made.
struct ShownRefund {
  OrderNumber order = 0;
  api::Places places;
  api::Revision revision = 0;
};

// Moves the live holds by the time that they have stood still, and freezes or thaws them.
struct Stilled {
  int64_t ms = 0;
  bool frozen = false;
};

// The order is the encoding. The views point into a command or a page.
using Record =
    std::variant<Held, Extended, Released, Expired, Sold, Refunded, Blocked, Unblocked, Paused,
                 Rewound, Shown, Reblocked, Amended, SetAside, Opened, Erased, Returned, HeldTied,
                 SoldTied, Repacked, RefundedTied, Passed, Cancelled, ShownRefund, Stilled>;

}  // namespace tessera::inventory::record
