#pragma once

#include "tessera/base/time.h"

namespace tessera::os {

inline Instant now() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

inline UnixMs wall_clock() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

}  // namespace tessera::os
