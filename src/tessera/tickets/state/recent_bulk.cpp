#include "tessera/tickets/state/recent_bulk.h"

#include <algorithm>

namespace tessera::state {

void RecentBulk::put(uint64_t event, uint64_t number, ByteView value,
                     const std::shared_ptr<Arena>& memory) {
  size_t bytes = value.size() + kCacheLineBytes + sizeof(Value);  // With its key in the batch.
  if (batches_.empty() || batches_.back().memory != memory) {
    batches_.push_back({memory, 0});
    bytes += ChunkPool::kChunkBytes;
  }
  batches_.back().bytes += bytes;
  bytes_ += bytes;
  std::deque<Value>& values = events_[event];
  if (!values.empty() && number <= values.back().number) values.clear();
  const auto batch = static_cast<uint32_t>(oldest_batch_ + batches_.size() - 1);
  values.push_back({number, value.data(), static_cast<uint32_t>(value.size()), batch});
  puts_.emplace_back(event, batch);
  // The one before the newest stays too, or a checkpoint in a rush would leave nothing.
  for (; bytes_ > budget_ && batches_.size() > 2; ++oldest_batch_) {
    bytes_ -= batches_.front().bytes;
    batches_.pop_front();
  }
  unlist_one();
  unlist_one();
}

void RecentBulk::unlist_one() {
  if (!is_gone(puts_.front().second)) return;
  const auto found = events_.find(puts_.front().first);
  puts_.pop_front();
  if (found == events_.end()) return;
  std::deque<Value>& values = found->second;
  if (is_gone(values.front().batch)) values.pop_front();
  if (values.empty()) events_.erase(found);
}

RecentBulk::Value* RecentBulk::find(uint64_t event, uint64_t number) {
  const auto found = events_.find(event);
  if (found == events_.end()) return nullptr;
  const auto value = std::ranges::lower_bound(found->second, number, {}, &Value::number);
  if (value == found->second.end() || value->number != number) return nullptr;
  return is_gone(value->batch) ? nullptr : &*value;
}

void RecentBulk::erase(uint64_t event, uint64_t number) {
  if (Value* value = find(event, number)) value->bytes = nullptr;
}

std::optional<ByteView> RecentBulk::get(uint64_t event, uint64_t number) {
  const Value* value = find(event, number);
  if (value == nullptr || value->bytes == nullptr) return std::nullopt;
  return ByteView(value->bytes, value->size);
}

}  // namespace tessera::state
