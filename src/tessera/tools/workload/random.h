// Seeded draws that cost a few nanoseconds each, and are the same on every machine.
#pragma once

#include <cmath>
#include <span>

#include "tessera/tools/workload/workload.h"

namespace tessera::workload {

// A counter put through one wide multiplication, so that successive draws overlap in the CPU.
class Random {
 public:
  // Each `stream` of a seed is a sequence of its own.
  explicit Random(uint64_t seed, uint64_t stream = 0) : state_(seed) {
    state_ = next() + stream;
    state_ = next();
  }

  uint64_t next() {
    state_ += 0xa0761d6478bd642f;
    const __uint128_t wide = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(wide >> 64) ^ static_cast<uint64_t>(wide);
  }

  uint64_t below(uint64_t bound) { return static_cast<__uint128_t>(next()) * bound >> 64; }
  // In [0, 1).
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double share) { return unit() < share; }
  double exponential(double mean) { return -mean * std::log(1 - unit()); }
  Duration within(Span span) {
    return span.low + Duration(below((span.high - span.low).count() + 1));
  }

 private:
  uint64_t state_;
};

// Draws an index by its weight in constant time, by the alias method.
class Weighted {
 public:
  // With no weight above 0, all are equal. Drawing needs at least one weight.
  explicit Weighted(std::span<const double> weights);

  uint32_t draw(Random& random) const {
    const uint64_t bits = random.next();
    const auto index = static_cast<uint32_t>((bits >> 32) * cells_.size() >> 32);
    const Cell cell = cells_[index];
    return static_cast<uint32_t>(bits) < cell.keep_below ? index : cell.alias;
  }

 private:
  struct Cell {
    uint32_t keep_below = 0;
    uint32_t alias = 0;
  };
  std::vector<Cell> cells_;
};

// Draws from [value, weight] pairs.
class WeightedValues {
 public:
  explicit WeightedValues(const std::vector<Pair>& pairs);
  uint32_t draw(Random& random) const { return values_[index_.draw(random)]; }

 private:
  std::vector<uint32_t> values_;
  Weighted index_;
};

// Shares that fall as 1 / rank^exponent, and add up to 1.
std::vector<double> zipf_shares(size_t count, double exponent);

}  // namespace tessera::workload
