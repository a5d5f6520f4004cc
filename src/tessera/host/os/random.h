#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdint>

#include "tessera/base/check.h"

namespace tessera::os {

// Straight from the kernel. A generator in this process, such as OpenSSL's, would be copied with
// its memory, and give every copy the same numbers.
template <class T>
T random() {
  T value{};
  TESSERA_CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

// A number that tells this process from every copy that has been made of it so far. A restored
// kernel that was not told so repeats its own numbers for a while, but hardly at the same
// nanosecond.
inline uint64_t draw() {
  return random<uint64_t>() + std::chrono::system_clock::now().time_since_epoch().count();
}

}  // namespace tessera::os
