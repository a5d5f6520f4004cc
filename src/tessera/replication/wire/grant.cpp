#include "tessera/replication/wire/grant.h"

#include <bit>

namespace tessera::wire {

// Lays the shares end to end, and takes those hit by points that are one whole share apart.
ReplicaSet draw_keepers(const BodyId& id, const Shares& shares, size_t replicas) {
  // A step near the golden section spreads a client's bodies evenly.
  unsigned point = (id.run.low % kWholeShare + id.sequence % kWholeShare * 158) % kWholeShare;
  ReplicaSet keepers = 0;
  unsigned end = 0;
  for (size_t replica = 0; replica < replicas; ++replica) {
    end += shares[replica];
    if (point >= end) continue;
    keepers |= only(replica);
    point += kWholeShare;
  }
  const bool enough = static_cast<size_t>(std::popcount(keepers)) >= majority_of(replicas);
  return enough ? keepers : first_replicas(replicas);
}

ReplicaId draw_one(uint64_t lot, const Shares& shares, ReplicaSet among) {
  const auto weight = [&](ReplicaId id) { return contains(among, id) ? shares[id] + 1U : 0U; };
  uint64_t total = 0;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) total += weight(id);
  uint64_t point = (lot & UINT16_MAX) * total >> 16;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    if (point < weight(id)) return id;
    point -= weight(id);
  }
  return kNoReplica;
}

}  // namespace tessera::wire
