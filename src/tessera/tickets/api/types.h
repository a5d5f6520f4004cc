// The names that commands and results share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "tessera/replication/wire/ids.h"

namespace tessera::api {

// A request's scope. The low 16 bits are the group where the event was created, and the rest counts
// from 1, or is as series.h says.
using EventId = uint64_t;
// The scope of the catalogue, which lives in group 0.
constexpr EventId kCatalogue = 0;
constexpr EventId event_id(uint64_t serial, GroupId group) { return serial << 16 | group; }
constexpr uint64_t serial_of(EventId event) { return event >> 16; }
constexpr GroupId group_of(EventId event) { return static_cast<GroupId>(event); }

using BuyerId = uint64_t;
// An event's orders ascend from 1. Like cursors and events' IDs, they leap at a restore.
using OrderId = uint64_t;
// Counts an event's seats from 0, in manifest order.
using SeatNumber = uint32_t;
// In minor units.
using Money = uint64_t;
// Names a change of an event, and stands for all up to it. 0 is before the first.
using Cursor = uint64_t;

// An order in some event. In a command, event 0 stands for the command's own.
struct OrderRef {
  EventId event = 0;
  OrderId order = 0;
  bool operator==(const OrderRef&) const = default;
};

// Opaque, and cannot be guessed. Whoever has it can buy or release the hold.
struct HoldId {
  using RawEncoding = void;
  uint64_t value = 0;
  auto operator<=>(const HoldId&) const = default;
};

// Consecutive seat numbers. A run may cross rows: it says nothing about adjacency.
struct SeatRun {
  SeatNumber first = 0;
  uint32_t count = 0;
  auto operator<=>(const SeatRun&) const = default;
};
// In results, runs ascend and never touch. In commands they may come in any order.
using SeatRuns = absl::InlinedVector<SeatRun, 2>;

// A count of 0 means none, and then results give pool 0.
struct Standing {
  uint16_t pool = 0;
  uint16_t count = 0;
  bool operator==(const Standing&) const = default;
};

// As in HoldBest.
struct Best {
  uint16_t count = 0;
  std::optional<uint16_t> section;
  std::optional<uint16_t> tier;
  bool allow_split = false;
  bool operator==(const Best&) const = default;
};

struct Places {
  SeatRuns seats;
  Standing standing;
  bool operator==(const Places&) const = default;
};

// Counts an event's amendments from 0, and leaps after a restore. It says which prices a result
// has, and that its seats are in every manifest of that revision or a later one.
using Revision = uint64_t;

// By revision and then tier, for all revisions but the newest. If revisions have leapt, a last row
// says where. An empty row repeats the one before. past_prices.h reads both.
using PastPrices = std::vector<std::vector<Money>>;

// A section, or one row of it, by name.
struct Area {
  uint16_t section = 0;
  std::string row;  // Empty: all its rows.
  bool operator==(const Area&) const = default;
};

// Some of a pool's places.
struct Share {
  uint16_t pool = 0;
  uint32_t count = 0;
  bool operator==(const Share&) const = default;
};

inline uint64_t count_of(const SeatRuns& seats) {
  uint64_t count = 0;
  for (const SeatRun run : seats) count += run.count;
  return count;
}
inline uint64_t count_of(const Places& places) {
  return count_of(places.seats) + places.standing.count;
}

// Adds a run at the end, joining it to the last one if they touch.
inline void append_run(SeatRuns& seats, SeatRun run) {
  if (!seats.empty() && seats.back().first + seats.back().count == run.first) {
    seats.back().count += run.count;
  } else {
    seats.push_back(run);
  }
}

// Sorts the numbers into runs. A repeated number stays repeated, which the inventory refuses.
SeatRuns runs_of(std::vector<SeatNumber> numbers);
// Throws std::out_of_range for more seats than an event can have.
std::vector<SeatNumber> numbers_of(const SeatRuns& seats);

}  // namespace tessera::api
