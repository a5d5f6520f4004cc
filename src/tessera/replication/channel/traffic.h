#pragma once

#include <cstdint>

namespace tessera::channel {

// What a client has sent.
struct Traffic {
  uint64_t bodies = 0;
  uint64_t bodies_resent = 0;  // Sent again, to any replica, or packed again in a new body.
  uint64_t bodies_thinned = 0;
  uint64_t bodies_relayed = 0;  // Sent to one follower, to be packed with other clients'.
  uint64_t probes = 0;
  uint64_t nudges = 0;
  uint64_t bytes = 0;        // Over all receivers.
  uint64_t extra_bytes = 0;  // The part of `bytes` in probes, nudges and bodies sent again.

  Traffic& operator+=(const Traffic& more) {
    bodies += more.bodies;
    bodies_resent += more.bodies_resent;
    bodies_thinned += more.bodies_thinned;
    bodies_relayed += more.bodies_relayed;
    probes += more.probes;
    nudges += more.nudges;
    bytes += more.bytes;
    extra_bytes += more.extra_bytes;
    return *this;
  }
};

}  // namespace tessera::channel
