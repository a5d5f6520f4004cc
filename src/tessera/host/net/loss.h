// Injected loss, for tests and benchmarks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>

#include "tessera/replication/wire/ids.h"

namespace tessera::net {

struct Loss {
  double rate = 0;       // Per datagram and per receiver.
  double burst = 1;      // The mean length of a run of those losses.
  double shared = 0;     // Lost for all receivers at once.
  double duplicate = 0;  // Per datagram and per receiver.
  uint64_t seed = 0;
};

class LossModel {
 public:
  explicit LossModel(const Loss& loss);

  // Ask once for each datagram.
  [[nodiscard]] bool lost_for_all();
  // How many copies of the datagram reach this receiver: 0, 1 or 2.
  [[nodiscard]] int copies_for(Address receiver);

 private:
  bool chance(double probability);

  Loss loss_;
  std::mt19937_64 random_;
  absl::flat_hash_map<uint64_t, bool> in_burst_;
};

}  // namespace tessera::net
