#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "tessera/base/time.h"

namespace tessera::server {

// Estimates how long this process has stood still: stopped, throttled, or without a processor. The
// replica's own times miss that, since a datagram's wait begins only when the replica reads it.
//
// A thread naps for random times. Each waking is a sample: if it is late, the process stood still
// at that moment, and the whole nap counts as stopped. So a process that stops for 60% of the time
// gets about that share, whether its stops last for milliseconds or for seconds.
class StopMeter {
 public:
  StopMeter();

  // It samples for the next few seconds. Call it while there is load: an idle replica must sleep.
  void keep_sampling();
  [[nodiscard]] Duration stopped() const { return stopped_; }

 private:
  void sample(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Instant until_{};
  std::atomic<Duration> stopped_{};
  std::jthread thread_;
};

}  // namespace tessera::server
