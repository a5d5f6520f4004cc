#pragma once

#include "tessera/peers/roster.h"

namespace tessera::replica {

// Notices peers that fall silent while bodies come in fast. A replica that is not running cannot
// shut its own door, and one whose link is full may hear too few statuses to time the queue.
class Lookout {
 public:
  Lookout(const peers::Context& context, const peers::Roster& roster)
      : context_(context), roster_(roster) {}

  void count(size_t body_bytes) { bytes_ += body_bytes; }
  // Returns the followers that have just stalled.
  [[nodiscard]] ReplicaSet poll();
  // Whether bodies reach this replica, and nothing else does.
  [[nodiscard]] bool hears_only_clients() const { return hears_only_clients_; }

 private:
  const peers::Context& context_;
  const peers::Roster& roster_;
  uint64_t bytes_ = 0;
  // When each peer was last heard, and `bytes_` at that time.
  std::array<std::pair<Instant, uint64_t>, kMaxReplicas> heard_{};
  ReplicaSet silent_ = 0;
  ReplicaSet reported_ = 0;
  bool hears_only_clients_ = false;
};

}  // namespace tessera::replica
