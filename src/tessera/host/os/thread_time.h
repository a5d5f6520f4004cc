#pragma once

#include <pthread.h>

#include <ctime>

#include "tessera/base/time.h"

namespace tessera::os {

// How long a running thread of this process has been on a processor. It takes a system call.
inline Duration thread_time(pthread_t thread) {
  clockid_t clock{};
  timespec time{};
  pthread_getcpuclockid(thread, &clock);
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace tessera::os
