// The seal without a salt, which groups use in format 3. A caller uses it until a group has
// answered with a salted one.
#pragma once

#include <cstdint>

namespace tessera::net::unsalted {

// A caller counts from here, and so differs from one of release 0.2.0, which replicas refuse.
constexpr uint64_t kCallersFirstCounter = uint64_t{1} << 63;

// The counter is all that copies of a caller can differ in, so it leaps before each batch. A leap
// takes at most 2^-30 of the numbers that are left, which at first is 2^33.
constexpr uint64_t leap(uint64_t counter, uint64_t draw) {
  return counter + draw % ((~counter >> 30) + 1);
}

}  // namespace tessera::net::unsalted
