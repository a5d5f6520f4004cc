#pragma once

#include <sched.h>

#include <algorithm>

#include "tessera/host/os/control_groups.h"

namespace tessera::os {

// Unlike std::thread::hardware_concurrency, it heeds taskset and a container's CPU set and quota.
inline unsigned usable_cores() {
  cpu_set_t cores;
  const int allowed = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  static const uint64_t quota = core_limit();
  return std::min<uint64_t>(allowed, quota);
}

}  // namespace tessera::os
