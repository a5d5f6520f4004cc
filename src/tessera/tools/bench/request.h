#pragma once

#include "tessera/tickets/api/command.h"

namespace tessera::bench {

enum class Op : uint8_t {
  kHoldBest,
  kHoldSeats,
  kHoldStanding,
  kReadAvailability,
  kReadOrder,
  // Follow-ups.
  kPurchase,
  kRelease,
  kRefund,
  // A tour's.
  kHoldPackage,
  kHoldSameSeats,
  kHoldForExchange,
  kExchange,
  kTransfer,
  // A waiting list's.
  kJoin,
  kJoinStanding,
  kLeave,
  kReadEntry,
  kReadOffers,
};

// The event in each slot of workload::Popularity.
using Lineup = std::vector<api::EventId>;

// All that it takes to send a request again.
struct Request {
  api::EventId event = 0;
  uint64_t subject = 0;  // A buyer, a hold, an order or a cursor, as `op` needs.
  uint64_t second = 0;   // Another of those. A purchase has its buyer here, if it may be changed.
  uint64_t payload_seed = 0;
  RequestId id;  // Zero until a client has assigned one.
  uint32_t slot = 0;
  api::SeatNumber first_seat = 0;
  uint16_t payload_bytes = 0;
  uint16_t places = 0;
  uint16_t client = 0;  // Which of its thread's clients sent it last.
  Op op = Op::kHoldBest;
  bool repeat = false;       // It borrows the ID of an earlier request.
  api::DateNumber date = 0;  // An exchange's other one, or a package's first.
  uint16_t dates = 0;        // How many a package has.

  [[nodiscard]] bool writes() const {
    return op != Op::kReadAvailability && op != Op::kReadOrder && op < Op::kReadEntry;
  }
  [[nodiscard]] bool keeps_payload() const {
    return op == Op::kPurchase || op == Op::kExchange || op == Op::kTransfer;
  }
  [[nodiscard]] bool has_id() const { return id != RequestId{}; }
  [[nodiscard]] api::Command command() const;
};

}  // namespace tessera::bench
