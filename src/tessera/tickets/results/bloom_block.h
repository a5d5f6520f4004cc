#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tessera::results {

// A piece of a Bloom filter. A fingerprint sets one bit in each word of one block, so a filter
// costs one cache miss. Registers store these, so the bits must never change.
struct alignas(32) BloomBlock {
  // Sixteen bits each, for about one false hit in 800. With twice as many it is one in 30.
  static constexpr uint64_t kFingerprints = 16;

  // It uses the lowest 40 bits.
  static BloomBlock of(uint64_t fingerprint) {
    BloomBlock bits;
    for (size_t i = 0; i < bits.words.size(); ++i)
      bits.words[i] = 1U << (fingerprint >> 5 * i & 31);
    return bits;
  }
  void add(const BloomBlock& bits) {
    for (size_t i = 0; i < words.size(); ++i) words[i] |= bits.words[i];
  }
  [[nodiscard]] bool has(const BloomBlock& bits) const {
    uint32_t lacking = 0;
    for (size_t i = 0; i < words.size(); ++i) lacking |= bits.words[i] & ~words[i];
    return lacking == 0;
  }

  std::array<uint32_t, 8> words{};
};

}  // namespace tessera::results
