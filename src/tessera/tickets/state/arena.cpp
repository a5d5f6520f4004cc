#include "tessera/tickets/state/arena.h"

namespace tessera::state {

ChunkPool::Chunk ChunkPool::take() {
  const std::lock_guard lock(mutex_);
  if (spare_.empty()) return std::make_unique_for_overwrite<uint8_t[]>(kChunkBytes);
  Chunk chunk = std::move(spare_.back());
  spare_.pop_back();
  return chunk;
}

void ChunkPool::give_back(std::vector<Chunk>& chunks) {
  const std::lock_guard lock(mutex_);
  for (; !chunks.empty() && spare_.size() < kMaxSpareChunks; chunks.pop_back()) {
    spare_.push_back(std::move(chunks.back()));
  }
}

void Arena::clear() {
  pool_->give_back(chunks_);
  chunks_.clear();
  oversized_.clear();
  free_ = {};
}

uint8_t* Arena::allocate_elsewhere(size_t size) {
  if (size > ChunkPool::kChunkBytes / 2) {
    return oversized_.emplace_back(std::make_unique_for_overwrite<uint8_t[]>(size)).get();
  }
  uint8_t* const chunk = chunks_.emplace_back(pool_->take()).get();
  free_ = {chunk + size, ChunkPool::kChunkBytes - size};
  return chunk;
}

}  // namespace tessera::state
