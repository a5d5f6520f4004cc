#pragma once

#include "tessera/peers/post.h"

namespace tessera::bodies {

// The round trips to peers that are far away. Repair would learn them only by asking, and after a
// failover each round trip counts. So this asks for a body that cannot exist, now and then.
class Distances {
 public:
  Distances(peers::Context& context, const peers::Roster& roster, peers::Post& post)
      : context_(context), roster_(roster), post_(post) {}

  void poll();
  // Returns whether it answers such a request.
  bool on_lack(ReplicaId from, const wire::RepairLack& lack);

  // Zero for a peer that is near.
  [[nodiscard]] Duration to(ReplicaId peer) const;
  [[nodiscard]] Duration to_nearest(ReplicaSet peers) const;
  // Those that are not much further than the nearest.
  [[nodiscard]] ReplicaSet near_among(ReplicaSet peers) const;

 private:
  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  Instant due_;
  // The last two, without the queues at either end.
  std::array<std::array<std::optional<Duration>, 2>, kMaxReplicas> samples_;
};

}  // namespace tessera::bodies
