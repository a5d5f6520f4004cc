#pragma once

#include "tessera/base/time.h"

namespace tessera {

// A replica's last look at the group's clocks: the time that it was, without any step that the log
// had yet to take, and when that was by its monotonic clock. See journal/log-time.md.
struct Look {
  UnixMs time = 0;
  Instant at;
  uint64_t idle_ms = 0;  // How far its log's last entry was before that time.
};

}  // namespace tessera
