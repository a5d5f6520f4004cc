#pragma once

#include "tessera/tickets/results/period.h"

namespace tessera::results {

// A caller's name in the filter. It is stored, so it must never change.
uint64_t fingerprint_of(const Uid& client, bool free_form);

// Tells that a client or a free-form key is new to an event, without asking the store. Each event
// has Bloom filters of growing size, at two bytes a caller.
class CallerFilter {
 public:
  // Past `max_bytes` filters stop growing, and more newcomers cost a look in the store.
  explicit CallerFilter(size_t max_bytes) : max_bytes_(max_bytes) {}

  // False is certain.
  [[nodiscard]] bool may_know(uint64_t event, uint64_t fingerprint) const;
  void prefetch(uint64_t event, uint64_t fingerprint) const;
  void add(uint64_t event, uint64_t fingerprint);
  void drop_event(uint64_t event);

  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  // A fingerprint sets one bit in each word of one block, so a filter costs one cache miss.
  struct alignas(32) Block {
    std::array<uint32_t, 8> words{};
  };
  using Filter = std::vector<Block>;
  struct Filters {
    std::vector<Filter> filters;
    int64_t room = 0;  // In the last one.
  };

  static Block bits_of(uint64_t fingerprint);
  void grow(Filters& event);

  size_t max_bytes_;
  size_t bytes_ = 0;
  bool missed_an_event_ = false;  // Then nothing is certain about an event without filters.
  absl::flat_hash_map<uint64_t, Filters> events_;
};

}  // namespace tessera::results
