#pragma once

#include <algorithm>
#include <array>
#include <cmath>

namespace tessera::balance {

// The lasting demand behind a series of readings. A stall shows as a dip and then a hump, and
// either would pass for a change of demand. So the level is a long mean, but it keeps within the
// range of the recent readings, and so follows a change once they all show it.
class Level {
 public:
  // Call once a period. The level also keeps within `doubt` of this reading.
  void follow(double reading, double doubt = INFINITY) {
    if (averaged_ == 0) recent_.fill(reading);
    std::shift_left(recent_.begin(), recent_.end(), 1);
    recent_.back() = reading;
    averaged_ = std::min(averaged_ + 1, kMostAveraged);
    const auto [least, most] = std::ranges::minmax(recent_);
    value_ = std::clamp(value_ + (reading - value_) / averaged_, std::max(least, reading - doubt),
                        std::min(most, reading + doubt));
  }

  // For a change that later readings will show.
  void shift_to(double value) {
    for (double& reading : recent_) reading += value - value_;
    value_ = value;
  }

  [[nodiscard]] double value() const { return value_; }
  // How far the recent readings are apart.
  [[nodiscard]] double swing() const {
    return std::ranges::max(recent_) - std::ranges::min(recent_);
  }

 private:
  // In periods. The first outlasts the dip or the hump of a stall of most of a second.
  static constexpr size_t kRecent = 8;
  static constexpr int kMostAveraged = 32;

  std::array<double, kRecent> recent_{};
  int averaged_ = 0;
  double value_ = 0;
};

}  // namespace tessera::balance
