#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "tessera/base/bytes.h"

namespace tessera {

// The first 192 bits of a SHA-256. It decides identity: a collision takes 2^96 steps to find.
struct Digest {
  using RawEncoding = void;
  std::array<uint64_t, 3> words{};
  auto operator<=>(const Digest&) const = default;
  // The default calls memcmp.
  bool operator==(const Digest& other) const {
    return words[0] == other.words[0] && words[1] == other.words[1] && words[2] == other.words[2];
  }
};

Digest digest_of(ByteView bytes);
// All of it, for what people check with other tools.
std::array<uint8_t, 32> sha256_of(ByteView bytes);

}  // namespace tessera
