#pragma once

#include <deque>

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/peers/roster.h"

namespace tessera::replica {

// Compares this replica's history and state with what its peers report. They can differ only after
// a rollback that nothing could expose, or through a fault in memory or in the code.
//
// Of two histories neither is right, so all who know of them stop. Two replicas whose states differ
// each publish their sample, and the others back the one that they share. A replica answers only
// while its camp is the larger, and stops for good only if the other is a majority of the group.
class Agreement {
 public:
  Agreement(peers::Context& context, const peers::Roster& roster, const consensus::RaftLog& log)
      : context_(context), roster_(roster), log_(log) {}

  // `history` is that of the state. Returns an index by which the sender has committed another.
  [[nodiscard]] std::optional<Index> find_split(const wire::Status& status,
                                                const CheckpointMeta& history) const;
  // For the status that the roster has just taken.
  void compare_state(ReplicaId from, const wire::Status& status);
  void on_applied(Index index, Checksum state);
  // Works out dispute() and Context::in_doubt anew.
  void poll();

  [[nodiscard]] std::optional<Checksum> state_at(Index index) const;
  [[nodiscard]] const wire::Dispute& dispute() const { return dispute_; }
  // Why this replica must stop for good, if it must.
  [[nodiscard]] std::optional<std::string> reason_to_stop() const;
  // The index that such a reason names, if it is about two histories.
  [[nodiscard]] static std::optional<Index> split_in(std::string_view reason);

 private:
  // With one run of a peer. The next may have been repaired.
  struct Comparison {
    Run run;
    std::optional<wire::Sample> waiting;   // For this replica to get as far.
    std::optional<wire::Sample> differed;  // This replica's own, where the two first did.
    std::optional<wire::Sample> backed;    // The peer's disputed sample, once it has been matched.
  };

  // Returns whether this replica has that very sample.
  bool compare(Comparison& comparison, const wire::Sample& theirs);
  void compare_all_of(ReplicaId id);

  peers::Context& context_;
  const peers::Roster& roster_;
  const consensus::RaftLog& log_;
  std::deque<wire::Sample> samples_;  // Of consecutive entries.
  std::array<Comparison, kMaxReplicas> peers_;
  wire::Dispute dispute_;
  bool outvoted_ = false;
};

}  // namespace tessera::replica
