#include "tessera/tools/workload/arrivals.h"

#include <algorithm>

namespace tessera::workload {

Arrivals::Arrivals(const Workload& workload, double rate_per_s, Random random) : random_(random) {
  const double end_s = seconds_of(workload.duration);
  // Outside its points the shape is level.
  std::vector<Pair> points = workload.traffic.shape;
  points.insert(points.begin(), {0, points.front().second});
  points.push_back({end_s, points.back().second});
  for (size_t i = 0; i + 1 < points.size(); ++i) {
    const auto [from_s, from_share] = points[i];
    const auto [to_s, to_share] = points[i + 1];
    const double length_s = std::min(to_s, end_s) - from_s;
    if (length_s <= 0) continue;
    stretches_.push_back({from_s, length_s, from_share * rate_per_s,
                          (to_share - from_share) * rate_per_s / (to_s - from_s)});
  }
}

Duration Arrivals::next() {
  // Gaps are exponential in the area under the rate, which is then turned back into time.
  spent_ += random_.exponential(1);
  for (; current_ < stretches_.size(); ++current_) {
    const Stretch& stretch = stretches_[current_];
    if (spent_ >= stretch.area()) {
      spent_ -= stretch.area();
      continue;
    }
    const double rate_then =
        std::sqrt(std::max(0.0, stretch.rate * stretch.rate + 2 * stretch.slope * spent_));
    const double into_s = spent_ > 0 ? 2 * spent_ / (stretch.rate + rate_then) : 0;
    return Duration(static_cast<int64_t>((stretch.start_s + into_s) * 1e6));
  }
  return Duration::max();
}

double Arrivals::expected() const {
  double total = 0;
  for (const Stretch& stretch : stretches_) total += stretch.area();
  return total;
}

}  // namespace tessera::workload
