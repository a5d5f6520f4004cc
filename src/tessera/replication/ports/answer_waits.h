#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace tessera {

// Counts calls by their whole wait inside the group. Each doubling of the wait has four buckets, so
// a percentile can tell 20 ms from 25 ms, which the doubling buckets of WaitHistogram cannot.
struct AnswerWaits {
  static constexpr uint64_t kUnitUs = 64;  // The width of the first eight buckets.

  std::vector<uint64_t> counts;  // It ends with the longest wait so far.

  // Bucket i holds the waits from floor_us(i) to just under floor_us(i + 1).
  static constexpr uint64_t floor_us(size_t bucket) {
    return kUnitUs * (bucket < 4 ? bucket : (4 + bucket % 4) << (bucket / 4 - 1));
  }

  void add(uint64_t wait_us, uint64_t calls) {
    const uint64_t units = wait_us / kUnitUs;
    const size_t doublings = std::bit_width(units / 8);
    const size_t bucket = 4 * doublings + (units >> doublings);
    counts.resize(std::max(counts.size(), bucket + 1));
    counts[bucket] += calls;
  }
  bool operator==(const AnswerWaits&) const = default;
};

}  // namespace tessera
