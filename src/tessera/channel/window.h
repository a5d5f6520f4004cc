#pragma once

#include <algorithm>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"
#include "tessera/channel/baseline.h"

namespace tessera::channel {

// How many bytes may be unanswered. It follows delay, since loss here is random and says nothing
// of congestion. It looks at each round trip's quickest answer, which only a standing queue or slow
// syncs can slow. While nothing holds calls back a queue would grow, so a steady delay is none.
class Window {
 public:
  void on_answer(Duration wait, Instant now);
  // The window held a body back.
  void on_blocked() { blocked_ = true; }
  // So did the allowance, with next to nothing unanswered and no replica crowded.
  void on_starved() { starved_ = true; }
  // The group takes no bodies for now. What has piled up must not leave all at once afterwards.
  void on_shut_out() { bytes_ = kMinBytes; }
  // No call is left waiting to be sent, and no replica says that it is crowded.
  void on_drained() { drained_ = true; }

  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // The round trip without queues or stalls.
  [[nodiscard]] Duration least_round_trip() const {
    return std::min(baseline_.least(), round_trip_);
  }
  // Whether a queue has stood lately, so that fewer copies would help.
  [[nodiscard]] bool pressed(Instant now) const { return now < pressed_until_; }

 private:
  void end_round(Instant now);

  static constexpr size_t kMinBytes = 32 * kKiB;
  static constexpr size_t kUsualBytes = kMiB;

  size_t bytes_ = kUsualBytes;
  Duration round_trip_{};
  bool blocked_ = false;
  bool drained_ = false;
  bool starved_ = false;
  bool recovers_ = false;  // It grows fast, since the delay that shrank it was no queue.
  Duration tolerated_{};   // More queueing than this shows that the delay grows.

  Instant round_ends_;
  Duration quickest_ = Duration::max();
  int slow_rounds_ = 0;
  Instant pressed_until_ = Instant::min();
  Baseline baseline_;
};

}  // namespace tessera::channel
