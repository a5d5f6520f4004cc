#pragma once

#include <sched.h>

#include <algorithm>

#include "tessera/host/os/control_groups.h"

namespace tessera::os {

// Unlike std::thread::hardware_concurrency, it heeds taskset and a container's CPU set.
inline unsigned allowed_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

// How many of those it can keep busy, under a container's or a service's CPU quota.
inline unsigned usable_cores() {
  static const uint64_t quota = core_limit();
  return std::min<uint64_t>(allowed_cores(), quota);
}

}  // namespace tessera::os
