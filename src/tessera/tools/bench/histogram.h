#pragma once

#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <vector>

#include "tessera/base/time.h"

namespace tessera::bench {

// Counts waits in buckets whose width is at most 2^-Bits of their value.
template <int Bits>
struct Histogram {
  std::vector<uint64_t> counts;
  uint64_t infinite = 0;

  static size_t bucket_of(Duration wait) {
    const auto us = static_cast<uint64_t>(std::max<int64_t>(wait.count(), 0));
    const int shift = std::max(0, static_cast<int>(std::bit_width(us)) - Bits - 1);
    return (static_cast<size_t>(shift) << Bits) + (us >> shift);
  }

  // An absent wait is infinitely long.
  void add(std::optional<Duration> wait) {
    if (!wait) {
      ++infinite;
      return;
    }
    const size_t bucket = bucket_of(*wait);
    if (bucket >= counts.size()) counts.resize(bucket + 1);
    ++counts[bucket];
  }

  void merge(const Histogram& other) {
    counts.resize(std::max(counts.size(), other.counts.size()));
    for (size_t i = 0; i < other.counts.size(); ++i) counts[i] += other.counts[i];
    infinite += other.infinite;
  }

  [[nodiscard]] uint64_t total() const {
    return std::accumulate(counts.begin(), counts.end(), infinite);
  }

  // The top of the bucket, so it never flatters. Absent if infinite, or if nothing was counted.
  [[nodiscard]] std::optional<Duration> quantile(double share) const {
    const auto rank = std::max<uint64_t>(1, std::ceil(share * static_cast<double>(total())));
    uint64_t seen = 0;
    for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
      seen += counts[bucket];
      if (seen < rank) continue;
      const size_t shift = std::max<size_t>(bucket >> Bits, 1) - 1;
      return Duration(((bucket - (shift << Bits) + 1) << shift) - 1);
    }
    return std::nullopt;
  }
};

using FineHistogram = Histogram<8>;
// For the per-second series, of which there are thousands.
using CoarseHistogram = Histogram<4>;

}  // namespace tessera::bench
