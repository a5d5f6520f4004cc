#pragma once

#include <cstdint>

namespace tessera {

// Whether a replica needs to hear its peers at each heartbeat. See "Rest" in docs/protocol.md.
enum class Activity : uint8_t {
  kBusy,     // It does, so all that hear this wake up.
  kIdle,     // It has nothing to do, but stays awake for a peer that has.
  kResting,  // Its next status comes only after peers::Roster::rest_gap, unless it is woken.
};

}  // namespace tessera
