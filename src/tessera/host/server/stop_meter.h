#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "tessera/base/time.h"

namespace tessera::server {

// Estimates how long this process has stood still: stopped, throttled, or without a processor. The
// replica's own times miss that, since a datagram's wait begins only when the replica reads it.
//
// A thread naps for exponentially distributed times, so its wakings are samples that no rhythm of
// stops can evade. One that is late has met a stop. It counts for the mean nap, as any sample does,
// and for its lateness, in which no sample could be taken. On average that sums to the stops' true
// length, whether they last for milliseconds or for seconds.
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
