#pragma once

#include <algorithm>
#include <utility>

#include "tessera/base/time.h"

namespace tessera::wire {

// The least of the samples of the last five to ten seconds. Paths change and clocks drift.
class RecentLeast {
 public:
  void add(Duration sample, Instant now) {
    if (now >= epoch_ends_) {
      least_ = std::exchange(newer_, Duration::max());
      epoch_ends_ = now + 5s;
    }
    newer_ = std::min(newer_, sample);
    least_ = std::min(least_, sample);
  }
  // Duration::max() before the first sample.
  [[nodiscard]] Duration get() const { return least_; }

 private:
  Duration least_ = Duration::max();
  Duration newer_ = Duration::max();
  Instant epoch_ends_;
};

// A smoothed round trip, as TCP keeps it. Zero before the first sample.
class RoundTrip {
 public:
  void add(Duration sample) {
    if (mean_ == 0us) {
      mean_ = sample;
      spread_ = sample / 2;
    }
    spread_ += (std::chrono::abs(sample - mean_) - spread_) / 4;
    mean_ += (sample - mean_) / 8;
  }
  [[nodiscard]] Duration mean() const { return mean_; }
  [[nodiscard]] Duration spread() const { return spread_; }
  // About one sample in fifty is longer.
  [[nodiscard]] Duration seldom_over() const { return mean_ + 3 * spread_; }

 private:
  Duration mean_{};
  Duration spread_{};
};

}  // namespace tessera::wire
