// One benchmark, from creating its events to its verdict. See docs/benchmarking.md.
#pragma once

#include "tessera/tools/bench/results.h"

namespace tessera::bench {

// Faults are injected only if there is a `testbed`, which the plan's cluster must then describe.
// Throws std::runtime_error if the run cannot be made. A failed check is a result, not an error.
Results run(const Plan& plan, Testbed* testbed);

// Throws std::runtime_error for a plan that cannot work with this many groups.
void validate(const Plan& plan, size_t groups);

}  // namespace tessera::bench
