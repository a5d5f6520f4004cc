#pragma once

#include "sim/harness/seed.h"

namespace tessera::sim {

// Draws a cluster, a sale, moves, backups and faults from the seed, and checks all that happens.
Outcome run_move_seed(uint64_t seed, int verbosity = 0);

}  // namespace tessera::sim
