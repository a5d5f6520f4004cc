#pragma once

#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::transfers {

// Decides what becomes of a replica whose state is damaged, whichever reader met the damage. It
// gives up its vote and rejoins only while all the others are ready, since they may be damaged too.
//
// If a copy or the background pass found the damage, the state serves until then. Otherwise it is
// lost, and the replica is hollow. If the group cannot soon spare that one, it fetches a snapshot.
class SelfCheck {
 public:
  SelfCheck(peers::Context& context, const peers::Roster& roster, Snapshots& snapshots)
      : context_(context), roster_(roster), snapshots_(snapshots) {}

  void begin();
  void on_state_lost(std::string damage);
  void poll();
  // Empty unless some has been found.
  [[nodiscard]] const std::string& damage() const { return damage_; }

 private:
  [[nodiscard]] bool others_are_well() const;

  peers::Context& context_;
  const peers::Roster& roster_;
  Snapshots& snapshots_;
  bool checking_ = false;
  bool state_lost_ = false;
  std::string damage_;
  Instant needed_;  // When it last was.
};

}  // namespace tessera::transfers
