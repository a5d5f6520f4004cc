#include "tessera/channel/doors.h"

#include <bit>
#include <tuple>
#include <utility>

namespace tessera::channel {
namespace {

constexpr Duration kAskGap = 25ms;
// A replica that no longer answers may have died, or may still hear this client.
constexpr Duration kShutLasts = 2s;
// Repliers take turns well within this.
constexpr Duration kAnswerLasts = 250ms;

}  // namespace

void Doors::hear(ReplicaId from, bool open, Instant now) {
  Door& door = doors_[from];
  const bool was_open = now >= door.shut_until;
  if (was_open && !open) door.shut_since = now;
  if (open && !was_open) door.recovers_until = now + kShutLasts;
  door.shut_until = open ? now : now + kShutLasts;
  door.hearsay = false;
}

void Doors::hear_of(ReplicaSet stalled, Instant now) {
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (!contains(stalled, id) || now < doors_[id].shut_until) continue;
    hear(id, false, now);
    doors_[id].hearsay = true;
  }
}

ReplicaSet Doors::shut(Instant now) const {
  ReplicaSet shut = 0;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (now < doors_[id].shut_until) shut |= only(id);
  }
  return shut;
}

bool Doors::keeps_up(const Door& door) const { return door.answered + kAnswerLasts > answered_; }

ReplicaSet Doors::obeyed(ReplicaId leader, size_t spare, Instant now) const {
  const ReplicaSet asked = shut(now);
  if (asked == 0) return 0;
  ReplicaSet absent = asked;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (now < doors_[id].recovers_until && !keeps_up(doors_[id])) absent |= only(id);
  }
  absent &= ~only(leader);
  // A replica that is merely busy shuts its door too, but keeps up. Among equals the last to shut
  // is overruled, so that all clients agree.
  const auto fitness = [this](ReplicaId id) {
    return std::tuple(doors_[id].hearsay, keeps_up(doors_[id]), doors_[id].shut_since);
  };
  while (std::cmp_greater(std::popcount(absent), spare)) {
    ReplicaId fittest = kNoReplica;
    for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
      if (contains(absent, id) && (fittest == kNoReplica || fitness(id) > fitness(fittest))) {
        fittest = id;
      }
    }
    absent &= ~only(fittest);
  }
  return absent & asked;
}

bool Doors::take_turn(Instant now) {
  if (now < next_ask(now)) return false;
  next_ask_ = now + kAskGap;
  return true;
}

}  // namespace tessera::channel
