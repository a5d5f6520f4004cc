#pragma once

#include "tessera/replication/peers/roster.h"

namespace tessera::replica {

// For one term of leadership: decides how long a call may wait at its client before it is the
// excess. Callers should hear of an overload at once, but the backlog that a fault leaves is no
// overload. So a stall gives calls an excuse, which fades.
class Shedding {
 public:
  // Leaves a grant time to reach the clients, and callers still hear within 100 ms.
  static constexpr Duration kShedAfter = 50ms;
  // For a queue that more likely comes from a fault or a busy machine than from a rush.
  static constexpr Duration kPatience = 1s;

  struct Load {
    Instant queued;  // When the queue was last over its target.
    Duration commit_time;
    Duration queue;  // The part of that which is the load's doing.
    bool light = false;
    Duration on_trial{};  // Detour::on_trial
  };

  Shedding(const peers::Context& context, const peers::Roster& roster);

  void on_stall(Duration length) { excuse_ = std::max(excuse_, length); }
  [[nodiscard]] Duration excuse() const { return excuse_; }
  void review(const Load& load, Duration elapsed, wire::Grant& grant);

 private:
  // How long a quorum has had entries to apply, and has applied none.
  [[nodiscard]] Duration standstill();
  // Whether a peer has been silent since the group last had room, and not for long.
  [[nodiscard]] bool lost_a_peer() const;

  const peers::Context& context_;
  const peers::Roster& roster_;
  Instant settles_;  // Until then a new leader cannot tell whether it is full.
  Duration excuse_;
  Instant calm_;  // When the group was last not full.
  Instant quorum_open_;
  Index applied_{};
  Instant applied_at_;
};

}  // namespace tessera::replica
