#pragma once

#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::transfers {

// Decides what becomes of a replica whose state is damaged, whichever reader met the damage. It
// gives up its vote and rejoins only while all the others are ready, since they may be damaged too.
//
// If a copy or the background pass found the damage, the state serves until then. Otherwise it is
// lost, and the replica is hollow. If the group cannot soon spare that one, it fetches a snapshot.
// If nobody can give it one, it is stranded, and its host may start it on the damaged state again.
class SelfCheck {
 public:
  SelfCheck(peers::Context& context, const peers::Roster& roster, Snapshots& snapshots)
      : context_(context), roster_(roster), snapshots_(snapshots) {}

  void begin();
  // The state is lost if the replica is hollow.
  void on_damaged_start(std::string damage);
  void poll();
  // Empty unless some has been found.
  [[nodiscard]] const std::string& damage() const { return damage_; }
  [[nodiscard]] bool stranded() const;

 private:
  void wait_to_be_spared();
  [[nodiscard]] bool has_a_source() const;
  [[nodiscard]] bool others_are_well() const;

  peers::Context& context_;
  const peers::Roster& roster_;
  Snapshots& snapshots_;
  bool checking_ = false;
  bool state_lost_ = false;
  std::string damage_;
  Instant needed_;   // When it last was.
  Instant hopeful_;  // When a snapshot last seemed possible.
};

}  // namespace tessera::transfers
