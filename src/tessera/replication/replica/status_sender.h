#pragma once

#include "tessera/replication/replica/applier.h"
#include "tessera/replication/replica/door.h"
#include "tessera/replication/replica/hangs.h"

namespace tessera::replica {

// Writes this replica's status, and sends it to the peers when they need it.
class StatusSender {
 public:
  struct Sources {
    const consensus::RaftLog& log;
    consensus::Node& node;
    bodies::Pool& pool;
    const bodies::Intake& intake;
    const bodies::Repair& repair;
    const Door& door;
    replies::Keeping& keeping;
    replies::Duty& duty;
    const Applier& applier;
    const Agreement& agreement;
    const transfers::CatchUp& catch_up;
  };

  StatusSender(peers::Context& context, peers::Roster& roster, peers::Post& post, Run run,
               Sources sources)
      : context_(context), roster_(roster), post_(post), run_(run), from_(sources) {}

  // Brings this replica's own line in the roster up to date.
  void tell_self() { roster_.hear(post_.header(), run_, status()); }
  void poll();
  // The one answer to whether this replica may vote, and is ready. It is never kNoVote.
  [[nodiscard]] Readiness readiness() const;
  [[nodiscard]] const Hangs& hangs() const { return hangs_; }

 private:
  // Made each turn, so without what only peers read: the lists, and log_full, which takes a lock.
  [[nodiscard]] wire::Status status() const;
  [[nodiscard]] Duration strain() const;
  [[nodiscard]] bool has_work() const;
  // Also wakes this replica, if it may rest no longer. It begins to rest only as it says so.
  Activity follow_activity();
  [[nodiscard]] Instant offers_due();
  [[nodiscard]] Duration offer_age() const;
  [[nodiscard]] ReplicaSet audience();
  [[nodiscard]] Duration least_gap() const;
  // Between statuses that nothing quick waits for.
  [[nodiscard]] Duration slow_gap() const { return context_.settings.heartbeat / 4; }
  void tell_guest();
  void repeat_recent(std::vector<wire::EntryBodies>& logged);
  void send(Activity activity);

  peers::Context& context_;
  peers::Roster& roster_;
  peers::Post& post_;
  Run run_;
  Sources from_;
  Hangs hangs_{context_, roster_, from_.log, from_.applier};

  wire::Status sent_;
  std::array<std::vector<wire::EntryBodies>, 2> logged_lately_;  // By status, the newest first.
  Instant told_all_;
  Instant told_guest_;
  Instant sent_at_;
  Instant due_;
  Instant offered_;
};

}  // namespace tessera::replica
