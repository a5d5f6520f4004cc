#pragma once

#include <absl/container/btree_map.h>

#include "tessera/tickets/state/arena.h"
#include "tessera/tickets/state/key.h"

namespace tessera::state {

// A list of writes that only grows. One thread appends, and any threads may meanwhile look up
// writes that were appended before they were handed the batch.
class Batch {
 public:
  enum class Action : uint8_t { kPut, kErase, kErasePrefix };

  // The key and the value follow it in memory.
  struct Write {
    const Write* next;
    uint64_t number;  // From 1, in order of appending.
    uint32_t value_size;
    uint16_t key_size;
    Action action;

    [[nodiscard]] std::string_view key() const {
      return {reinterpret_cast<const char*>(this + 1), key_size};
    }
    [[nodiscard]] std::string_view value() const { return {key().end(), value_size}; }
  };

  explicit Batch(std::shared_ptr<ChunkPool> pool = std::make_shared<ChunkPool>())
      : arena_(std::make_shared<Arena>(pool)), bulk_(std::make_shared<Arena>(std::move(pool))) {}

  void put(const Key& key, ByteView value) { append(Action::kPut, key, value); }
  void erase(const Key& key) { append(Action::kErase, key, {}); }
  // What these two erase must leave the disk too.
  void shred(const Key& key) {
    erase(key);
    shreds_ = true;
  }
  void drop_event(uint64_t event) {
    append(Action::kErasePrefix, Key::whole_event(event), {});
    shreds_ = true;
  }

  // For the appending thread, or for any once appending has ended.
  [[nodiscard]] uint64_t size() const { return size_; }
  // Of the writes, with their keys and values.
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] const Write* first() const { return first_; }
  [[nodiscard]] const Write* last() const { return last_; }
  // Where the writes to kBulkTable lie, and the others. Both may outlive the batch.
  [[nodiscard]] const std::shared_ptr<Arena>& bulk() const { return bulk_; }
  [[nodiscard]] std::shared_ptr<const Arena> arena() const { return arena_; }
  [[nodiscard]] bool shreds() const { return shreds_; }

  // These two are thread-safe, and consider only the first `count` writes.

  // The last put or erase of the lowest key that is at least `key`, or null.
  [[nodiscard]] const Write* at_or_after(std::string_view key, uint64_t count) const;
  // The number of the last drop_event that covers `key`, or 0.
  [[nodiscard]] uint64_t dropped_at(std::string_view key, uint64_t count) const;

 private:
  // By key, and then newest first.
  using Index = absl::btree_map<std::pair<std::string_view, uint64_t>, const Write*>;

  void append(Action action, const Key& key, ByteView value);
  void index_up_to(uint64_t count) const;

  std::shared_ptr<Arena> arena_;
  std::shared_ptr<Arena> bulk_;
  const Write* first_ = nullptr;
  Write* last_ = nullptr;
  uint64_t size_ = 0;
  uint64_t bytes_ = 0;
  bool shreds_ = false;

  // Readers build the indexes, so a batch that nobody reads costs its writer only the copy.
  mutable std::mutex mutex_;
  mutable const Write* indexed_ = nullptr;
  mutable Index keys_;
  mutable Index drops_;
};

// The lowest key above all that start with `prefix`, which must start as a Key does.
std::string end_of_prefix(std::string_view prefix);

}  // namespace tessera::state
