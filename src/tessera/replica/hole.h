#pragma once

#include "tessera/replies/keeping.h"

namespace tessera::replica {

// The time during which a replica is hollow. It can neither apply nor trim then, so this bounds
// what its log takes on disk and in memory.
class Hole {
 public:
  Hole(peers::Context& context, const consensus::RaftLog& log, replies::Keeping& keeping,
       const Log& disk);

  // How much of the log may be in use by now. It grows with the snapshot, so a long wait for the
  // state slows the group down instead of stopping it.
  [[nodiscard]] uint64_t log_allowance() const { return allowance_; }
  void poll();
  // Drops the payloads and the counts of their copies, which apply would have dropped.
  void let_go_through(Index index);

 private:
  void raise_allowance();

  peers::Context& context_;
  const consensus::RaftLog& log_;
  replies::Keeping& keeping_;

  uint64_t allowance_;
  uint64_t fetched_;
  Instant fetched_at_;
  Instant polled_;
  std::deque<std::pair<Instant, Index>> commits_;
  Index let_go_{};
};

}  // namespace tessera::replica
