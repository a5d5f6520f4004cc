// Arithmetic on structs of nothing but 64-bit counters.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>

namespace tessera::bench {

template <class T, class Combine>
T combine_fields(const T& left, const T& right, Combine combine) {
  using Fields = std::array<uint64_t, sizeof(T) / sizeof(uint64_t)>;
  Fields result{};
  std::ranges::transform(std::bit_cast<Fields>(left), std::bit_cast<Fields>(right), result.begin(),
                         combine);
  return std::bit_cast<T>(result);
}

template <class T>
void add_fields(T& to, const T& more) {
  to = combine_fields(to, more, std::plus{});
}

}  // namespace tessera::bench
