#pragma once

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <random>

#include "tessera/base/bytes.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::sim {

// The standard distributions differ between libraries, and a seed must mean the same everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  // Both ends are included.
  uint64_t between(uint64_t low, uint64_t high) { return low + below(high - low + 1); }
  Duration between(Duration low, Duration high) {
    return Duration(between(static_cast<uint64_t>(low.count()), high.count()));
  }
  // Halves `high` a random number of times first, so that small values are as likely as large.
  uint64_t skewed(uint64_t low, uint64_t high) {
    const uint64_t span = high - low;
    return low + below((span >> below(std::bit_width(span) + 1)) + 1);
  }
  Duration skewed(Duration low, Duration high) {
    return Duration(skewed(static_cast<uint64_t>(low.count()), high.count()));
  }
  bool chance(double probability) {
    return probability > 0 && std::ldexp(static_cast<double>(next() >> 11), -53) < probability;
  }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class List>
  auto& element(List& list) {
    return list[below(list.size())];
  }
  template <class List>
  void shuffle(List& list) {
    for (size_t i = list.size(); i > 1; --i) std::swap(list[i - 1], list[below(i)]);
  }

  Uid uid() { return {next(), next()}; }
  Bytes bytes(size_t size) {
    std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
    std::ranges::generate(words, [this] { return next(); });
    return copy_of({reinterpret_cast<const uint8_t*>(words.data()), size});
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tessera::sim
