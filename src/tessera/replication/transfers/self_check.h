#pragma once

#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::transfers {

// Follows up on damage that no request has met: what a copy or the host's background pass has come
// upon. A replica that proves to be damaged keeps its vote until the group can do without it, since
// the receiver of that copy may be the very one that it must help to admit.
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
