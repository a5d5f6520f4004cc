#pragma once

#include <deque>

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/peers/roster.h"

namespace tessera::replica {

// Compares this replica's history and state with what its peers report. They can differ only after
// a rollback that nothing could expose, or through a fault in memory or in the code.
class Agreement {
 public:
  Agreement(peers::Context& context, const peers::Roster& roster, const consensus::RaftLog& log)
      : context_(context), roster_(roster), log_(log) {}

  // `history` is that of the state. Sets Context::split if the peer has committed another.
  void on_status(ReplicaId from, const wire::Status& status, const CheckpointMeta& history);
  void on_applied(Index index, Checksum state);
  [[nodiscard]] std::optional<Checksum> state_at(Index index) const;

  // Why this replica must stop, if it must. Of two histories neither is right, so all who know of
  // them stop. Of two states from one history, the one that more replicas have goes on.
  [[nodiscard]] std::optional<std::string> reason_to_stop() const;

 private:
  struct Sample {
    Index index{};
    Checksum state;
  };
  // With one run of a peer. The next may have been repaired.
  struct Comparison {
    Run run;
    std::optional<Sample> waiting;  // For this replica to get as far.
    std::optional<Index> differed;  // If the last one did.
  };

  void compare(Comparison& comparison);

  peers::Context& context_;
  const peers::Roster& roster_;
  const consensus::RaftLog& log_;
  std::deque<Sample> samples_;  // Of consecutive entries.
  std::array<Comparison, kMaxReplicas> peers_;
};

}  // namespace tessera::replica
