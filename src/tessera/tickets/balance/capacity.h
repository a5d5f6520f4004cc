// How much each group can carry. Amounts are in work a second (api::work_of).
#pragma once

#include <array>
#include <span>

#include "tessera/base/time.h"
#include "tessera/tickets/api/load.h"

namespace tessera::balance {

// A group with room is trusted with this much more than it has carried. So a guess that is wrong
// overloads it only a little, and a group that has far more room is given that in a few steps.
// A thread with less than this to spare shows the limit well. At a lighter load it does not, since
// its batches are smaller and dearer.
constexpr double kHeadroom = 1.25;

// Measures one group, from what one of its replicas sees. Every replica has one, so what is known
// outlasts a leader and a balancer.
class Gauge {
 public:
  // A quarter of a second or so.
  struct Period {
    Duration length{};
    double served = 0;     // Work, in all of that time.
    bool shed = false;     // Whether clients shed calls.
    Duration processor{};  // What the replica's busiest thread took.
  };

  void follow(const Period& period);
  [[nodiscard]] api::Capacity read() const;

 private:
  static constexpr size_t kRecent = 8;
  // A busy host slows a group for up to about so many periods at a time.
  static constexpr size_t kSpell = 32;

  // Takes the limit as the latest period shows it, and as all the recent ones do.
  void measure(double latest, double lately, bool shed);

  std::array<Period, kRecent> recent_{};  // The newest is last.
  // What it served over the recent periods, as of each of the last ones. The newest is last.
  std::array<double, kSpell> served_{};
  int pressure_ = 0;
  double limit_ = 0;
  double variance_ = 0;  // Of the periods that it is the mean of.
  int averaged_ = 0;
  double served_before_ = 0;  // The most of `served_`, when the limit was last measured.
  bool has_shed_ = false;
  Duration age_{};
  double carried_ = 0;
};

// What to expect of each of these groups, including those that have never been full. None is 0.
std::vector<double> presume_capacities(std::span<const api::Capacity> known);

}  // namespace tessera::balance
