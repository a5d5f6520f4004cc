#include "tessera/channel/doors.h"

#include <algorithm>
#include <utility>

namespace tessera::channel {
namespace {

constexpr Duration kAskGap = 25ms;
// A replica that no longer answers may have died, or may still hear this client.
constexpr Duration kShutLasts = 2s;
// A peer that is silent for longer has more likely died.
constexpr Duration kStallLasts = 300ms;
constexpr Duration kLeastQueue = 20ms;
// Single answers err both ways, so each counts for at most the second of these in the first.
constexpr Duration kHealthMemory = 64ms;
constexpr Duration kMostWeight = 16ms;
constexpr double kLeastShare = 1e-3;  // Subnormal numbers are slow.

}  // namespace

void Doors::hear(ReplicaId from, bool open, Duration queue, Instant now) {
  queued_ = (queued_ & ~only(from)) | (queue >= kLeastQueue ? only(from) : 0);
  shut_until_[from] = open ? now : now + kShutLasts;
}

void Doors::hear_of(ReplicaSet stalled, Instant now) {
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (contains(stalled, id)) shut_until_[id] = std::max(shut_until_[id], now + kStallLasts);
  }
}

void Doors::on_answer(ReplicaSet healthy, Instant now) {
  const Duration weight = std::min<Duration>(now - std::exchange(answered_, now), kMostWeight);
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    double& share = unnamed_share_[id];
    share += ((contains(healthy, id) ? kLeastShare : 1) - share) * (1.0 * weight / kHealthMemory);
  }
}

ReplicaSet Doors::lagging() const {
  ReplicaSet lagging = 0;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (unnamed_share_[id] > 0.5) lagging |= only(id);
  }
  return lagging;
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
