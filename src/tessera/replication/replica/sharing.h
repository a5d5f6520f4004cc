#pragma once

#include "tessera/replication/peers/roster.h"

namespace tessera::replica {

// For one term of leadership: decides which part of the payloads each replica keeps. A reply waits
// for a majority of copies, so spare copies hide a slow or unlucky keeper, and cost bytes. Each
// replica gets as much as it has room for, and with no copies to spare the quickest keep the most.
class Sharing {
 public:
  // A replica may trail the quorum by this much at no cost.
  static constexpr Duration kTolerated = 1500us;
  // Its room shrinks by a factor of e in the first of these for each millisecond more, or for a
  // standing queue, and grows back in the second.
  static constexpr Duration kShrinksIn = 400ms;
  static constexpr Duration kGrowsIn = 1s;
  // Until the group is full a room shrinks in this time instead. Near the capacity, a quick move
  // of a late replica's share makes the next one late, and so on, until the group sheds calls.
  static constexpr Duration kShrinksGentlyIn = 800ms;
  static constexpr Duration kMostCounted = 40ms;
  // Even the worst keeps a little, which shows when it has recovered.
  static constexpr double kLeastRoom = 0.02;
  // The leader never trails, so its room flatters it, and every request waits for it. It gets this
  // part of its followers' mean room, times the cube of their strain over its own if it is the
  // quicker.
  static constexpr double kLeadersPart = 0.8;
  static constexpr double kMostEase = 1.6;
  static constexpr Duration kEaseFollowsIn = 200ms;

  Sharing(const peers::Context& context, const peers::Roster& roster);

  // Call each turn.
  void watch();
  [[nodiscard]] wire::Shares review(ReplicaSet open, double bytes_per_s);
  // From 0 to 1.
  [[nodiscard]] double room(ReplicaId id) const { return room_[id]; }
  // The leader's, if only its network counted. A slow disk delays no ordering.
  [[nodiscard]] double room_to_lead() const { return room_to_lead_; }
  // When it last had a queue that a follower would pay for too.
  [[nodiscard]] Instant leader_queued() const { return leader_queued_; }

 private:
  void review_rooms(ReplicaSet able);
  void review_ease(ReplicaSet followers, Duration elapsed);

  const peers::Context& context_;
  const peers::Roster& roster_;
  Instant reviewed_;
  std::array<Duration, kMaxReplicas> longest_lag_{};  // In this period.
  std::array<double, kMaxReplicas> room_{};
  double room_to_lead_;
  Instant leader_queued_ = Instant::min();
  double ease_ = 1;  // The followers' strain over the leader's.
};

}  // namespace tessera::replica
