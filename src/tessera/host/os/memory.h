#pragma once

#include <unistd.h>

#include <algorithm>

#include "tessera/host/os/control_groups.h"

namespace tessera::os {

// The machine's memory, or less in a container or a service with a limit.
inline uint64_t usable_memory_bytes() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), memory_limit_bytes());
}

}  // namespace tessera::os
