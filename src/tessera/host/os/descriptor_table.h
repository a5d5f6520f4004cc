#pragma once

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace tessera::os {

// The kernel's table of a process's descriptors starts with 64 places, and doubles when it is full.
// If the process has threads by then, the kernel first waits for every core to pass through its
// scheduler. For those 20 to 40 ms each thread that opens a file or a socket stands still, and that
// would happen just as a rush begins. Call this before the first thread starts, when it is quick.
inline void grow_descriptor_table() {
  constexpr rlim_t kPlaces = 16'384;  // More than a gateway's connections. They take 128 KiB.
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit highest{usual.rlim_max, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &highest);
  // The table never shrinks. If a call is refused, it only grows later.
  const int any = eventfd(0, 0);
  close(fcntl(any, F_DUPFD, std::min(kPlaces, highest.rlim_max) - 1));
  close(any);
  setrlimit(RLIMIT_NOFILE, &usual);
}

}  // namespace tessera::os
