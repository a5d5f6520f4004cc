#pragma once

#include <sched.h>
#include <sys/resource.h>

namespace tessera::os {

// Lowers this thread's nice value by `steps`, if root or RLIMIT_NICE allows that. Threads that it
// starts later do not inherit it.
inline void raise_priority(int steps) {
  if (steps == 0) return;
  const sched_param none{};
  sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &none);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - steps);
}

// Makes this thread run as soon as it wakes, if root or RLIMIT_RTPRIO allows that. It is only for
// threads that work briefly between waits.
inline void wake_first() {
  const sched_param lowest{1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest);
}

}  // namespace tessera::os
