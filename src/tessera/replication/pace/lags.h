#pragma once

#include "tessera/replication/pace/queue.h"

namespace tessera::pace {

// The second rule of pace, for one term of leadership: a replica whose work waits longer than its
// peers' gives up payloads, replies and the lead.
//
// A share follows its replica's present wait, and keeps no sum of past ones. A queue is such a sum
// already, and with two of them the shares would swing from one replica to the next.
class Lags {
 public:
  Lags(const peers::Context& context, const peers::Roster& roster);

  // Call each turn.
  void watch();
  // Sets the shares and the second replier. `room` is as in Queue.
  void review(double bytes_per_s, double room, wire::Grant& grant);

  // Those that take in their datagrams much later than a quorum does, because their link is narrow
  // or their process keeps stopping. A slow disk does not count, since it delays only payloads.
  [[nodiscard]] ReplicaSet stalling() const { return stalling_; }
  // Those, and the ones that did so a moment ago. A stutter has its lulls.
  [[nodiscard]] ReplicaSet stalled_lately() const;
  // The one of these that has waited least, or kNoReplica.
  [[nodiscard]] ReplicaId soundest(ReplicaSet among) const;

 private:
  using Weights = std::array<double, kMaxReplicas>;

  void review_weights(ReplicaSet able, bool full);
  // `copies` of each payload, or more if a weight times `scale` allows it.
  [[nodiscard]] wire::Shares share_out(ReplicaSet able, double copies, double scale) const;

  const peers::Context& context_;
  const peers::Roster& roster_;
  Instant reviewed_ = context_.now;
  std::array<Duration, kMaxReplicas> longest_lag_{};  // In this period.
  Weights weights_{};                                 // The soundest has 1.
  Duration worst_stops_{};  // The longest delay of a keeper that does not stand, fading.
  ReplicaSet stalling_ = 0;
  std::array<Instant, kMaxReplicas> suspect_until_{};
};

}  // namespace tessera::pace
