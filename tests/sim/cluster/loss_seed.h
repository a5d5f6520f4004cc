#pragma once

#include "sim/harness/seed.h"

namespace tessera::sim {

// Draws a cluster in which events move, and are created, amended and archived, while groups lose
// the ends of their logs and are recovered. It checks all that happens.
// The seed draws the size of the groups, unless `replicas` gives it.
Outcome run_loss_seed(uint64_t seed, int verbosity = 0, std::optional<size_t> replicas = {});

}  // namespace tessera::sim
