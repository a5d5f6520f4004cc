#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tessera::inventory {

// When log time steps back, nobody can tell whether the clocks were ahead or are now behind. If
// they are behind, they will step forward again, and no time passes in that step either.
struct StepsBack {
  static constexpr size_t kMaxKept = 8;
  // Log time takes no step so short, and any pause would pass for its return.
  static constexpr uint64_t kLeastMs = 1000;

  std::vector<uint64_t> ms;  // Those not yet made up for, oldest first.

  void add(uint64_t step_ms) {
    if (step_ms < kLeastMs) return;
    if (ms.size() == kMaxKept) ms.erase(ms.begin());
    ms.push_back(step_ms);
  }

  // Gives the part of a gap between two entries that is taken for the clocks' return. Clocks may
  // return one by one, so half of a step is enough.
  uint64_t take_return(uint64_t gap_ms) {
    uint64_t returned = 0;
    while (!ms.empty() && gap_ms - returned > ms.back() / 2) {
      const uint64_t part = std::min(ms.back(), gap_ms - returned);
      returned += part;
      if ((ms.back() -= part) < kLeastMs) ms.pop_back();
    }
    return returned;
  }
};

}  // namespace tessera::inventory
