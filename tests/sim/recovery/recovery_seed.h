#pragma once

#include "sim/harness/seed.h"

namespace tessera::sim {

// Draws recoveries, by up to two operators at once, and faults around and within them. In the end
// one more recovery must bring all places back.
Outcome run_recovery_seed(uint64_t seed, int verbosity = 0);

}  // namespace tessera::sim
