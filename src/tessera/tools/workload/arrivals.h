#pragma once

#include "tessera/tools/workload/random.h"

namespace tessera::workload {

// The intended send times of a Poisson process whose rate follows the workload's shape.
class Arrivals {
 public:
  Arrivals(const Workload& workload, double rate_per_s, Random random);

  // The next time, counted from the start. Duration::max() once the run is over.
  Duration next();
  // The mean number of arrivals in the whole run.
  [[nodiscard]] double expected() const;

 private:
  // A stretch over which the rate is linear.
  struct Stretch {
    double start_s;
    double length_s;
    double rate;   // At its start.
    double slope;  // Change of the rate each second.
    [[nodiscard]] double area() const { return (rate + slope * length_s / 2) * length_s; }
  };

  std::vector<Stretch> stretches_;
  size_t current_ = 0;
  double spent_ = 0;  // Of the current stretch's area.
  Random random_;
};

}  // namespace tessera::workload
