#pragma once

#include <sched.h>

namespace tessera::os {

// Unlike std::thread::hardware_concurrency, it heeds taskset and a container's CPU set.
inline unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace tessera::os
