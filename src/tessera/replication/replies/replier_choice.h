#pragma once

#include <deque>

#include "tessera/replication/peers/roster.h"

namespace tessera::replies {

// The leader's choice of a replier for each entry: join the bounded shortest queue.
class ReplierChoice {
 public:
  ReplierChoice(peers::Context& context, const peers::Roster& roster);

  // kNoReplica while every queue is full. It passes over `stalling`, unless that leaves nobody.
  ReplicaId choose(ReplicaSet stalling = 0);
  void assign(ReplicaId replier, Index index, size_t bodies);

 private:
  struct Replier {
    std::deque<Index> queue;  // Entries given to it that it has not reported as answered.
    size_t bodies = 0;        // Given to it in this review period.
    uint32_t probes = 0;      // Counted against it when the period began.
    int strikes = 0;          // Up for a period in which its bodies draw probes, else down.
    Instant benched_until = Instant::min();
  };

  [[nodiscard]] uint32_t probes_against(ReplicaId id) const;
  void review();
  [[nodiscard]] ReplicaSet eligible() const;
  [[nodiscard]] ReplicaSet prompt(ReplicaSet choices) const;

  peers::Context& context_;
  const peers::Roster& roster_;
  std::array<Replier, kMaxReplicas> repliers_;
  ReplicaId last_ = 0;
  Instant review_due_;
};

}  // namespace tessera::replies
