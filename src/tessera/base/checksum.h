#pragma once

#include <compare>
#include <cstdint>

#include "tessera/base/bytes.h"

namespace tessera {

// XXH3-64. It finds damage and accidents. Anyone can make two inputs collide, so it never decides
// what is the same thing: base/digest.h does.
struct Checksum {
  using RawEncoding = void;
  uint64_t value = 0;
  auto operator<=>(const Checksum&) const = default;
};

Checksum checksum_of(ByteView bytes, uint64_t seed = 0);

}  // namespace tessera
