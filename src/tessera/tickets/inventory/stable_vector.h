#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace tessera::inventory {

// A vector that never moves an item, so that growing never pauses. Its chunks double in size. That
// keeps their list short enough to stay in cache, which a std::deque's is not.
template <class T>
class StableVector {
 public:
  [[nodiscard]] uint32_t size() const { return size_; }

  T& operator[](uint32_t at) { return chunks_[chunk_of(at)][offset_of(at)]; }
  const T& operator[](uint32_t at) const { return chunks_[chunk_of(at)][offset_of(at)]; }

  T& push_back(T item) {
    if (offset_of(size_) == 0) chunks_.emplace_back().reserve(size_ + kFirstChunk);
    ++size_;
    return chunks_.back().emplace_back(std::move(item));
  }

  // Where the next item goes, unless that starts a chunk. Only for prefetching.
  [[nodiscard]] const T* end_address() const {
    return chunks_.empty() ? nullptr : chunks_.back().data() + chunks_.back().size();
  }

 private:
  static constexpr uint64_t kFirstChunk = 16;
  // With kFirstChunk added, a place's highest bit names its chunk, and the others are its offset.
  static size_t highest_bit_of(uint32_t at) { return 63 ^ std::countl_zero(at + kFirstChunk); }
  static size_t chunk_of(uint32_t at) { return highest_bit_of(at) - highest_bit_of(0); }
  static size_t offset_of(uint32_t at) {
    return (at + kFirstChunk) ^ (uint64_t{1} << highest_bit_of(at));
  }

  uint32_t size_ = 0;
  std::vector<std::vector<T>> chunks_;
};

}  // namespace tessera::inventory
