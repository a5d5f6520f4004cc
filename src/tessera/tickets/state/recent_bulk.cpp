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
  values.push_back({number, value.data(), static_cast<uint32_t>(value.size()),
                    static_cast<uint32_t>(oldest_batch_ + batches_.size() - 1)});
  // The one before the newest stays too, or a checkpoint in a rush would leave nothing.
  while (bytes_ > budget_ && batches_.size() > 2) let_oldest_go();
}

void RecentBulk::let_oldest_go() {
  absl::erase_if(events_, [&](auto& event) {
    std::deque<Value>& values = event.second;
    const auto is_oldest = [&](const Value& value) { return value.batch == oldest_batch_; };
    values.erase(values.begin(), std::partition_point(values.begin(), values.end(), is_oldest));
    return values.empty();
  });
  bytes_ -= batches_.front().bytes;
  batches_.pop_front();
  ++oldest_batch_;
}

RecentBulk::Value* RecentBulk::find(uint64_t event, uint64_t number) {
  const auto found = events_.find(event);
  if (found == events_.end()) return nullptr;
  const auto value = std::ranges::lower_bound(found->second, number, {}, &Value::number);
  return value != found->second.end() && value->number == number ? &*value : nullptr;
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
