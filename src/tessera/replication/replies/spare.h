#pragma once

#include "tessera/replication/replies/keeping.h"

namespace tessera::replies {

// Steps in for a keeper as soon as it is late, for all that it has been given. The replier would
// ask only after apply, and for one entry at a time.
class Spare {
 public:
  Spare(peers::Context& context, const peers::Roster& roster, const consensus::RaftLog& log,
        Keeping& keeping)
      : context_(context), roster_(roster), log_(log), keeping_(keeping) {}

  void poll();

 private:
  peers::Context& context_;
  const peers::Roster& roster_;
  const consensus::RaftLog& log_;
  Keeping& keeping_;
  Instant due_;
  Index judged_{};                               // The last entry that has been looked at.
  std::pair<ReplicaSet, ReplicaSet> judged_by_;  // Who was sound then, and who was failing.
};

}  // namespace tessera::replies
