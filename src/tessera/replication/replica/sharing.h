#pragma once

#include "tessera/replication/peers/roster.h"

namespace tessera::replica {

// For one term of leadership: decides which part of the payloads each replica keeps. A reply waits
// for a majority of copies, so spare copies hide a slow or unlucky keeper, and cost bytes.
//
// The shares are even, since the fullest link sets the pace. A replica gets less only for being
// slower than the others, so machines that are all slow, or slow in turn, keep theirs.
class Sharing {
 public:
  Sharing(const peers::Context& context, const peers::Roster& roster);

  [[nodiscard]] wire::Shares review(ReplicaSet open, double bytes_per_s);
  // If bodies often wait for the leader far longer than for a replica with room, the best such one.
  // Otherwise kNoReplica.
  [[nodiscard]] ReplicaId better_leader() const;

 private:
  [[nodiscard]] Duration delay_at(ReplicaId id) const;
  void compare_waits(Duration elapsed, bool loaded);
  // The factor by which a leader that stalls less than its followers raises its share.
  [[nodiscard]] double leaders_help();
  [[nodiscard]] wire::Shares divide(const std::array<double, kMaxReplicas>& weights,
                                    double bytes_per_s) const;

  const peers::Context& context_;
  const peers::Roster& roster_;
  Instant reviewed_;
  Instant full_until_ = Instant::min();
  // The part of the time lately in which the leader's wait was far longer than this replica's,
  // less the part in which it was far shorter. So machines that stall in turn have none.
  std::array<double, kMaxReplicas> edge_{};
  std::array<double, kMaxReplicas> room_{};  // Up to 1, which is an even share.
};

}  // namespace tessera::replica
