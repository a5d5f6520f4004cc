// What a group has lately been offered, as one replica saw it. It is no part of the replicated
// state.
#pragma once

#include "tessera/tickets/api/placement.h"

namespace tessera::api {

struct Rate {
  uint64_t requests_per_s = 0;
  uint64_t bytes_per_s = 0;
};

// A request costs a group about as much as a kilobyte does.
inline double work_of(Rate rate) {
  return static_cast<double>(rate.requests_per_s) + static_cast<double>(rate.bytes_per_s) / 1000;
}

constexpr uint8_t kCapacityFormat = 6;

// What a group has shown that it can carry, in work a second.
struct Capacity {
  using Growable = void;
  uint64_t limit = 0;     // 0 unless it has been full, or nearly so.
  uint64_t doubt = 0;     // The limit may be off by this much.
  bool has_shed = false;  // The limit is what it served then. Otherwise its busiest thread tells.
  uint64_t age_s = 0;     // Of the limit.
  uint64_t carried = 0;   // The most that it has served with room to spare, since then.
  bool operator==(const Capacity&) const = default;
};

struct EventLoad {
  using Growable = void;
  EventId event = 0;
  Rate rate;
  uint64_t size_bytes = 0;  // Roughly what a move would copy.
  bool pinned = false;
  std::optional<GroupId> bound_for;
  std::optional<uint64_t> arrived_ms_ago;
};

struct GroupLoad {
  using Growable = void;
  static constexpr size_t kFirstFields = 9;
  GroupState state = GroupState::kOpen;
  Rate rate;
  uint64_t events = 0;
  uint64_t arrivals = 0;
  // Busiest first. Those that are leaving are all there, and so are some idle ones of a group that
  // is being drained.
  std::vector<EventLoad> hottest;
  uint64_t shed_per_s = 0;  // The part of its requests that clients shed, and never sent.
  bool spare = false;       // It has been restored and has had no write, so its events stay.
  GroupId groups = 1;       // From group 0: the cluster has at least so many.
  std::vector<std::string> stalls;   // From a leader: a sentence for each thing that cannot go on.
  std::optional<Capacity> capacity;  // From kCapacityFormat on.
};

}  // namespace tessera::api
