#pragma once

#include "tessera/replies/keeping.h"

namespace tessera::replica {

// The time during which a replica is hollow. It can neither apply nor trim then, so this bounds
// what its log takes on disk and in memory.
class Hole {
 public:
  Hole(peers::Context& context, const consensus::RaftLog& log, replies::Keeping& keeping,
       const Log& disk);

  // Past the budget, because the old log may fill most of that, and is trimmed only behind a
  // checkpoint.
  static uint64_t most_log_bytes(const Settings& settings) { return settings.log_bytes / 2 * 3; }
  // How much of the log may be in use by now. It grows ever more slowly, so a long wait for the
  // state slows the group down instead of stopping it.
  [[nodiscard]] uint64_t log_allowance() const;
  void poll();
  // Drops the payloads and the counts of their copies, which apply would have dropped.
  void let_go_through(Index index);

 private:
  peers::Context& context_;
  const consensus::RaftLog& log_;
  replies::Keeping& keeping_;
  const Log& disk_;

  Instant began_;
  uint64_t least_used_;  // Since then. A last checkpoint of the old state still frees some.
  std::deque<std::pair<Instant, Index>> commits_;
  Index let_go_{};
};

}  // namespace tessera::replica
