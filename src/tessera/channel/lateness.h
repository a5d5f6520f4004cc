#pragma once

#include <array>
#include <random>

#include "tessera/wire/ids.h"
#include "tessera/wire/limits.h"

namespace tessera::channel {

// How often each replica, as a keeper, holds up this client's answers. Three copies wait for the
// slowest of three, so one slow machine, or one slow path to a machine, would set the tail.
class Lateness {
 public:
  explicit Lateness(uint64_t seed) : random_(seed) {}

  // For each answered body that had only a majority of keepers.
  void count(ReplicaSet keepers, ReplicaSet late);
  // Draws those that should not keep the next body. The `needed` promptest are never among them.
  [[nodiscard]] ReplicaSet excuse(ReplicaSet candidates, size_t needed);

 private:
  std::minstd_rand random_;
  std::array<double, kMaxReplicas> late_share_{};
};

}  // namespace tessera::channel
