#pragma once

#include <thread>

#include "tessera/tools/bench/testbed.h"
#include "tessera/tools/workload/workload.h"

namespace tessera::bench {

// Stops a replica for the fault's share of the time, in bursts, as a busy host stops a virtual
// machine. It goes on until the thread is destroyed, and leaves the replica running.
std::jthread stutter(Testbed& testbed, admin::Target victim, const workload::Fault& fault,
                     uint64_t seed);

}  // namespace tessera::bench
