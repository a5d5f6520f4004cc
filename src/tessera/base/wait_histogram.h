#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace tessera {

// Counts waits for the metrics, in buckets that double.
struct WaitHistogram {
  static constexpr uint64_t kFirstBoundUs = 125;

  // Bucket i holds the waits up to bound_us(i). The last holds all the rest.
  std::array<uint64_t, 18> counts{};
  uint64_t sum_us = 0;

  static constexpr uint64_t bound_us(size_t bucket) { return kFirstBoundUs << bucket; }

  void add(uint64_t wait_us) {
    const size_t bucket = std::bit_width((std::max<uint64_t>(wait_us, 1) - 1) / kFirstBoundUs);
    ++counts[std::min(bucket, counts.size() - 1)];
    sum_us += wait_us;
  }
};

}  // namespace tessera
