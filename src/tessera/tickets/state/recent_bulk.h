#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "tessera/tickets/state/arena.h"

namespace tessera::state {

// The newest values of kBulkTable, which stay in memory after their checkpoint. They are not
// copied: it holds on to the memory of the batches that they were put in.
class RecentBulk {
 public:
  // A quarter of a million orders with payloads of 1 KB.
  static constexpr size_t kBytes = 256 * kMiB;

  // Past `budget` the oldest batch's values go, but never those of the newest two.
  explicit RecentBulk(size_t budget) : budget_(budget) {}

  // The value lies in `memory`.
  void put(uint64_t event, uint64_t number, ByteView value, const std::shared_ptr<Arena>& memory);
  void erase(uint64_t event, uint64_t number);
  void drop_event(uint64_t event) { events_.erase(event); }
  [[nodiscard]] std::optional<ByteView> get(uint64_t event, uint64_t number);

 private:
  struct Value {
    uint64_t number;
    const uint8_t* bytes;  // Null once erased.
    uint32_t size;
    uint32_t batch;  // Counts up, and may wrap.
  };
  struct Held {
    std::shared_ptr<Arena> memory;
    size_t bytes;
  };

  Value* find(uint64_t event, uint64_t number);
  // Whether its batch has been let go.
  [[nodiscard]] bool is_gone(uint32_t batch) const {
    return batch - oldest_batch_ >= batches_.size();
  }
  void unlist_one();

  size_t budget_;
  absl::flat_hash_map<uint64_t, std::deque<Value>> events_;  // By ascending number.
  // The event and the batch of each put, oldest first. Going through all the events when a batch is
  // let go would hold up apply, so each put unlists the values of two old ones instead.
  std::deque<std::pair<uint64_t, uint32_t>> puts_;
  std::deque<Held> batches_;
  uint32_t oldest_batch_ = 0;
  size_t bytes_ = 0;
};

}  // namespace tessera::state
