#pragma once

#include <cstdint>

namespace tessera {

// How far a group can count on a replica. Each step includes those before it.
enum class Readiness : uint8_t {
  kNoVote,    // The members do not name its incarnation.
  kWithheld,  // It waits for witnesses, or for word of its stay, or has stopped.
  kMayVote,   // It votes, but could still come to wait for a peer again.
  kProven,    // Its probation is over.
  kReady,     // It also hears a leader, has applied what it missed, and is not about to stop.
};

}  // namespace tessera
