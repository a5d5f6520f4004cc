#pragma once

#include "tessera/replication/replies/keeping.h"

namespace tessera::replies {

// Steps in for a failing keeper while the entry still waits for its commit. The replier would ask
// only after apply, and on slow disks its reply would expire before the new copy was synced.
class Spare {
 public:
  Spare(peers::Context& context, const peers::Roster& roster, const consensus::RaftLog& log,
        Keeping& keeping)
      : context_(context), roster_(roster), log_(log), keeping_(keeping) {}

  // Looks once a heartbeat. Quick disks commit most entries before that.
  void poll();

 private:
  peers::Context& context_;
  const peers::Roster& roster_;
  const consensus::RaftLog& log_;
  Keeping& keeping_;
  Instant due_;
};

}  // namespace tessera::replies
