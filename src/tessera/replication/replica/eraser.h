#pragma once

#include "tessera/replication/consensus/log.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::replica {

// Gets the payloads that the service has erased out of the log, also while the group is idle.
class Eraser {
 public:
  Eraser(peers::Context& context, const consensus::RaftLog& log, Log& disk, Machine& machine);

  // `trimmed_for` is the checkpoint behind which the log was last trimmed.
  void poll(Index trimmed_for);
  // While so, the log must not be kept for a lagging peer.
  [[nodiscard]] bool awaits_trim() const { return wiped_through_.has_value(); }

 private:
  class Question;

  peers::Context& context_;
  const consensus::RaftLog& log_;
  Log& disk_;
  Machine& machine_;
  Instant next_turn_;
  Instant next_wipe_{};
  bool asking_ = false;
  bool wanted_ = false;
  uint64_t truncated_seen_ = 0;
  std::optional<Index> wiped_through_;
};

}  // namespace tessera::replica
