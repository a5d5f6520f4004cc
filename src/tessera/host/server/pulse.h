#pragma once

#include <atomic>
#include <thread>

#include "tessera/base/time.h"

namespace tessera::server {

// Tells a long start from a stuck one, by what the kernel has counted. A start may spend minutes
// inside one library call, or waiting for other threads, so it cannot report its own progress.
class Pulse {
 public:
  // Watches the calling thread, which must outlive this object.
  Pulse();

  // When that thread last ran, or the process last used the disk or did much work.
  [[nodiscard]] Instant last() const { return last_; }

 private:
  void watch(const std::stop_token& stop, clockid_t thread_clock);

  std::atomic<Instant> last_;
  std::jthread watcher_;
};

}  // namespace tessera::server
