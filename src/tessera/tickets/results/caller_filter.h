#pragma once

#include "tessera/tickets/results/bloom_block.h"
#include "tessera/tickets/results/period.h"

namespace tessera::results {

// A caller's name in the filter. It is stored, so it must never change.
uint64_t fingerprint_of(const Uid& client, bool free_form);

// Tells that a client, or a key that would have a row, is new to one event, without asking the
// store. It has Bloom filters of growing size, at two bytes a caller.
class CallerFilter {
 public:
  // Past `max_bytes` the filters that share it stop growing, and more newcomers cost a look in the
  // store.
  struct Budget {
    size_t max_bytes = 0;
    size_t bytes = 0;
  };

  // False is certain.
  [[nodiscard]] bool may_know(uint64_t fingerprint) const;
  void prefetch(uint64_t fingerprint) const;
  void add(uint64_t fingerprint, Budget& budget);
  void clear(Budget& budget);
  [[nodiscard]] bool empty() const { return filters_.empty(); }

 private:
  using Filter = std::vector<BloomBlock>;

  void grow(Budget& budget);

  std::vector<Filter> filters_;
  int64_t room_ = 0;    // In the last one.
  bool blind_ = false;  // The budget had no room for its first filter, so it is certain of nothing.
};

}  // namespace tessera::results
