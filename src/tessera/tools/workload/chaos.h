#pragma once

#include "tessera/tools/workload/workload.h"

namespace tessera::workload {

// A seeded mix of faults for a run of `duration`. Every action but a stutter comes once before any
// comes again. Faults overlap, but at most two at a time, and a group's restart has the cluster to
// itself: so a group of five always has a majority to come back with.
std::vector<Fault> random_faults(uint64_t seed, Duration duration, uint32_t groups);

}  // namespace tessera::workload
