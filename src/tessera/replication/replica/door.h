#pragma once

#include "tessera/replication/bodies/intake.h"
#include "tessera/replication/transfers/catch_up.h"

namespace tessera::replica {

// Decides whether this replica takes bodies from clients, and writes what they are told.
//
// Votes and heartbeats wait in the same queue as bodies, and so do the older bodies that the log
// needs. While new ones would only be in their way, the door is shut. Clients then skip this
// replica, and it fetches what entries name from its peers, at its own pace.
class Door {
 public:
  Door(peers::Context& context, const peers::Roster& roster, peers::Post& post,
       bodies::Intake& intake, const bodies::Repair& repair, const transfers::CatchUp& catch_up)
      : context_(context),
        roster_(roster),
        post_(post),
        intake_(intake),
        repair_(repair),
        catch_up_(catch_up),
        restarted_(context.term > Term{}) {}

  void poll();
  [[nodiscard]] bool open() const { return open_; }
  // How many clients the group has lately had.
  [[nodiscard]] size_t clients() const;

 private:
  [[nodiscard]] bool in_the_way() const;
  void write_feedback();

  peers::Context& context_;
  const peers::Roster& roster_;
  peers::Post& post_;
  bodies::Intake& intake_;
  const bodies::Repair& repair_;
  const transfers::CatchUp& catch_up_;
  bool restarted_;  // Until it hears a leader.
  bool open_ = true;
};

}  // namespace tessera::replica
