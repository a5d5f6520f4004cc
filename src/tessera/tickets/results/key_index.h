#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <bit>
#include <memory>

#include "tessera/base/bytes.h"
#include "tessera/base/for_each.h"
#include "tessera/base/prefetch.h"

namespace tessera::results {

// Tells which of an event's bundles may have a key, in about four bytes a key. Mostly none may, and
// then the key is certainly new.
//
// A fingerprint's lowest bits choose a shard, and its highest a slot there. Only the bits between
// are kept, packed with the bundle's number. It grows by splitting one shard at a time, so no call
// takes more than some microseconds.
class KeyIndex {
 public:
  // Among 500 million keys, one new key in 2,200 has the fingerprint of another.
  static constexpr int kFingerprintBits = 40;
  // It knows a bundle's number only modulo this.
  static constexpr uint64_t kBundles = uint64_t{1} << (64 - kFingerprintBits);

  using Found = absl::InlinedVector<uint32_t, 2>;

  // An entry is a fingerprint, and above it a bundle's number.
  static constexpr uint64_t entry_of(uint64_t hash, uint64_t bundle) {
    return (hash & ((uint64_t{1} << kFingerprintBits) - 1)) | bundle << kFingerprintBits;
  }
  static constexpr uint32_t bundle_of(uint64_t entry) { return entry >> kFingerprintBits; }

  // Fills an empty index several times as quickly as `add`.
  class Loader {
   public:
    Loader(KeyIndex& index, uint64_t keys, uint64_t bundles, ForEach for_each = in_turn);
    void add(uint64_t hash, uint64_t bundle);
    void finish();

   private:
    void deal_out();

    KeyIndex& index_;
    ForEach for_each_;
    size_t undealt_ = 0;
    std::vector<std::vector<uint64_t>> piles_;  // Each for some neighbouring shards.
    std::vector<uint64_t> waiting_;             // A stretch for each shard.
    std::vector<uint16_t> counts_;
  };

  class Lookahead;

  KeyIndex();

  // A hash's fingerprint is its lowest bits.
  void add(uint64_t hash, uint64_t bundle);
  [[nodiscard]] Found find(uint64_t hash) const;

  // The entries whose lowest part_bits() bits are those of `part`. They are a few thousand.
  [[nodiscard]] std::vector<uint64_t> list(uint64_t part) const;
  [[nodiscard]] uint8_t part_bits() const { return std::bit_width(shards_.size() / 2); }

  [[nodiscard]] uint64_t size() const { return size_; }
  [[nodiscard]] size_t bytes() const;

 private:
  static constexpr size_t kSlots = 256;
  // Packing copies the whole shard, so it waits for this many.
  static constexpr size_t kMaxLoose = 64;

  // Blocks of one size leave no holes in the heap as shards grow. Each ends with the next one's
  // first word, so that any entry lies whole in one.
  static constexpr size_t kBlockWords = 127;
  using Block = std::array<uint64_t, kBlockWords + 1>;
  using Words = absl::InlinedVector<uint64_t, 16 * kBlockWords + 1>;

  // NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): what every call reads comes first.
  struct alignas(kCacheLineBytes) Shard {
    uint8_t depth = 0;  // How many bits of a fingerprint choose this shard.
    uint8_t bundle_bits = 0;
    uint8_t loose = 0;
    absl::InlinedVector<std::unique_ptr<Block>, 14> packed;
    std::array<uint32_t, kMaxLoose> loose_low{};  // The halves of entries.
    std::array<uint32_t, kMaxLoose> loose_high{};
    std::array<uint16_t, kSlots + 1> starts{};  // Of each slot's packed entries.

    [[nodiscard]] size_t kept_bits() const { return 32 - depth; }
    [[nodiscard]] size_t width() const { return kept_bits() + bundle_bits; }
    [[nodiscard]] const uint8_t* byte_with(size_t bit) const;
    [[nodiscard]] Words gather() const;
    void list_loose(std::vector<uint64_t>& entries) const;
    void list_packed(std::vector<uint64_t>& entries) const;
    void take_loose(std::vector<uint64_t>& entries);
    void take_packed(std::vector<uint64_t>& entries);
    void pack(std::span<const uint64_t> entries);
  };

  [[nodiscard]] size_t place_of(uint64_t hash) const;
  void pack(Shard& shard, std::span<const uint64_t> entries);
  void split();

  std::vector<std::unique_ptr<Shard>> shards_;
  uint64_t size_ = 0;
  // Entries that their shard could not count. Only someone who knew the hash's key could make any.
  std::vector<uint64_t> excess_;
};

// Loads into the cache what several calls of `find` and `add` will need. Each takes three misses in
// a row, and only very short loops let those of different calls overlap.
class KeyIndex::Lookahead {
 public:
  // The index must not change before the run.
  void add(const KeyIndex& index, uint64_t hash);
  void run();

 private:
  std::vector<std::pair<const std::unique_ptr<Shard>*, size_t>> slots_;
};

}  // namespace tessera::results
