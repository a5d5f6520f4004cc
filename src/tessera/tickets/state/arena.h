#pragma once

#include <memory>
#include <mutex>

#include "tessera/base/bytes.h"
#include "tessera/base/prefetch.h"

namespace tessera::state {

// Spare chunks for arenas, kept because the first touch of fresh memory is slow. Thread-safe.
class ChunkPool {
 public:
  using Chunk = std::unique_ptr<uint8_t[]>;
  static constexpr size_t kChunkBytes = 64 * kKiB;

  Chunk take();
  // Takes what it has room for.
  void give_back(std::vector<Chunk>& chunks);

 private:
  // Two busy checkpoints' worth. Chunks past it go back to the allocator.
  static constexpr size_t kMaxSpareChunks = 256 * kMiB / kChunkBytes;

  std::mutex mutex_;
  std::vector<Chunk> spare_;
};

// Memory that is handed out in pieces, never moves, and is released all at once.
class Arena {
 public:
  explicit Arena(std::shared_ptr<ChunkPool> pool) : pool_(std::move(pool)) {}
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena() { clear(); }

  // Aligned to eight bytes.
  uint8_t* allocate(size_t size) {
    size = (size + 7) & ~size_t{7};
    if (size > free_.size()) return allocate_elsewhere(size);
    uint8_t* const piece = free_.data();
    free_ = free_.subspan(size);
    // A recycled chunk left the cache long ago.
    if (free_.size() > kPrefetchBytes) prefetch(&free_[kPrefetchBytes]);
    return piece;
  }

  void clear();

 private:
  static constexpr size_t kPrefetchBytes = 4 * kCacheLineBytes;

  uint8_t* allocate_elsewhere(size_t size);

  std::shared_ptr<ChunkPool> pool_;
  std::span<uint8_t> free_;
  std::vector<ChunkPool::Chunk> chunks_;
  std::vector<ChunkPool::Chunk> oversized_;
};

}  // namespace tessera::state
