// Faults that strike a whole group or its leader, at random times and at the steps of moves.
#pragma once

#include "sim/cluster/cluster.h"

namespace tessera::sim {

class Faults {
 public:
  explicit Faults(Cluster& cluster) : cluster_(cluster), random_(cluster.random()) {}

  // Each ends by itself.
  void strike(GroupId group);
  void crash_leader(GroupId group) { strike(group, kCrash); }
  // Cuts the whole group's power until all is healed.
  void black_out(GroupId group);
  // With this chance, strikes the step's sender, its receiver or the catalogue while the step is on
  // its way or just taken. It marks which step, which role and which fault.
  void aim_at(const moves::Step& step, GroupId from, GroupId to, double chance);
  // None strikes that group.
  void spare(GroupId group) { spared_ = group; }
  // Ends all, and no more strike.
  void heal();

 private:
  enum Kind : uint8_t { kCrash, kPowerCut, kPartition, kLeaderCutOff, kPause, kWipe, kCheckpoint };

  void strike(GroupId id, Kind kind);
  void cut_off(const std::function<bool(Ip)>& inside, bool may_be_one_way, Duration duration);
  void revive_later(GroupId id, Node& node, Duration duration);

  Cluster& cluster_;
  Random& random_;
  bool healed_ = false;
  std::optional<GroupId> spared_;
};

}  // namespace tessera::sim
