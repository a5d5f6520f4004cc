#pragma once

#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::transfers {

// Nothing reads a state's older files until they are copied, so it is a receiver that comes upon
// damage there. This checks its word. A replica that proves to be damaged keeps its vote until the
// group can do without it, since the receiver may be the very one that it must help to admit.
class SelfCheck {
 public:
  SelfCheck(peers::Context& context, const peers::Roster& roster, Snapshots& snapshots)
      : context_(context), roster_(roster), snapshots_(snapshots) {}

  void begin();
  void poll();
  // Empty unless some has been found.
  [[nodiscard]] const std::string& damage() const { return damage_; }

 private:
  [[nodiscard]] bool others_are_well() const;

  peers::Context& context_;
  const peers::Roster& roster_;
  Snapshots& snapshots_;
  bool checking_ = false;
  std::string damage_;
  Instant needed_;  // When it last was.
};

}  // namespace tessera::transfers
