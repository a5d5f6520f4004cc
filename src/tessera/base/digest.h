#pragma once

#include <compare>
#include <cstdint>

#include "tessera/base/bytes.h"

namespace tessera {

// XXH3-64. It tells contents apart and finds damage; it does not authenticate.
struct Digest {
  using RawEncoding = void;
  uint64_t value = 0;
  auto operator<=>(const Digest&) const = default;
};

Digest digest_of(ByteView bytes, uint64_t seed = 0);

}  // namespace tessera
