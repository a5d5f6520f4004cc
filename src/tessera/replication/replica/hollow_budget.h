#pragma once

#include "tessera/replication/replies/keeping.h"

namespace tessera::replica {

// Lasts while a replica is hollow. It can neither apply nor trim then, so this bounds
// what its log takes on disk and in memory. That also bounds what the others keep past the solid
// commit, all of which has passed through a hollow log.
class HollowBudget {
 public:
  HollowBudget(peers::Context& context, consensus::RaftLog& log, replies::Keeping& keeping,
               const Log& disk);

  // How many bytes of bodies the log may take now, given what it uses on disk. More comes free all
  // the time, so a long wait for the state slows the group down instead of stopping it.
  [[nodiscard]] uint64_t room(uint64_t used_bytes) const;
  // Stops the log where it would leave the disk less than `snapshot_bytes`, and returns whether it
  // may still grow. The group then waits for the snapshot, if it needs this replica. A full disk
  // would stop the replica, and again after each start.
  bool keep_free(uint64_t snapshot_bytes, uint64_t free_bytes, uint64_t used_bytes);
  void poll();
  // The quorum waits for this replica, and is whole up to `foothold`. If memory is short, the
  // entries up to there leave it, though the snapshot may then need another round.
  void make_room(Index foothold);
  // Drops the payloads and the counts of their copies, which apply would have dropped.
  void let_go_through(Index index);

 private:
  void raise_allowance();
  void pace_memory();

  peers::Context& context_;
  consensus::RaftLog& log_;
  replies::Keeping& keeping_;

  uint64_t allowance_;  // Of the disk. It grows with the snapshot.
  bool disk_is_short_ = false;
  uint64_t fetched_;
  Instant fetched_at_;
  Instant polled_;
  uint64_t unpaced_;
  uint64_t memory_seen_;
  Instant paused_until_;
  std::deque<std::pair<Instant, Index>> commits_;
  Index let_go_{};
};

}  // namespace tessera::replica
