#pragma once

#include <ctime>

#include "tessera/base/time.h"

namespace tessera::os {

inline Instant now() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

// Like now(), but it runs on while the machine is suspended. The two must not be compared.
inline Instant since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

// The processor time that the calling thread has used.
inline Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

inline UnixMs wall_clock() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

}  // namespace tessera::os
