#include "tessera/channel/doors.h"

namespace tessera::channel {
namespace {

constexpr Duration kAskGap = 25ms;
// A replica that no longer answers may have died, or may still hear this client.
constexpr Duration kShutLasts = 2s;

}  // namespace

void Doors::hear(ReplicaId from, bool open, Instant now) {
  shut_until_[from] = open ? now : now + kShutLasts;
}

ReplicaSet Doors::shut(Instant now) const {
  ReplicaSet shut = 0;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (now < shut_until_[id]) shut |= only(id);
  }
  return shut;
}

bool Doors::take_turn(Instant now) {
  if (now < next_ask(now)) return false;
  next_ask_ = now + kAskGap;
  return true;
}

}  // namespace tessera::channel
