#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "tessera/tickets/results/bundles.h"

namespace tessera::results {

// Bounds the memory that the keys of one thread's events take. Once their indexes have too many
// keys, it goes round the events and has checkpoints turn each index into a register. While the
// registers' filters are too large, it has the most generous halved.
class Registrar {
 public:
  // A smaller index takes no more memory than its register would save, and does not count.
  static constexpr uint64_t kLeastKeys = 512;

  Registrar(uint64_t max_keys, size_t max_filter_bytes)
      : max_keys_(max_keys), max_filter_bytes_(max_filter_bytes) {}

  // For bundles that have just been loaded.
  void enrol(uint64_t event, const std::shared_ptr<Bundles>& bundles);
  // Whenever their index has grown by kLeastKeys, or more often.
  void count(uint64_t event, const std::shared_ptr<Bundles>& bundles);
  // If so, a checkpoint may be writing under the event, which must not be loaded afresh.
  [[nodiscard]] bool is_at_work_on(uint64_t event) const;
  // The event is dropped, or leaves memory.
  void release(uint64_t event);

  // Returns what the next checkpoint is to do. The last one must have ended.
  [[nodiscard]] std::function<void(state::Batch&)> freeze();

  // What the indexes and the filters take. It visits all of them.
  [[nodiscard]] size_t bytes() const;

 private:
  struct Account {
    std::shared_ptr<Bundles> bundles;
    uint64_t keys = 0;
    size_t filter_bytes = 0;  // Once the work on it is done.
    size_t works = 0;
  };
  // Either it writes a register, or it halves one's filter. Checkpoints do that, and set `done`.
  struct Work {
    uint64_t event = 0;
    std::optional<RegisterWriter> writer;
    std::shared_ptr<const Register> to_halve;
    std::shared_ptr<const Register> done;
  };
  using Works = std::vector<std::shared_ptr<Work>>;

  void offer_for_halving(uint64_t event, const Register& one);
  // Returns the works that have ended.
  Works adopt_results();
  void begin_registers(uint64_t quota);
  void begin_halvings();

  uint64_t max_keys_;
  size_t max_filter_bytes_;
  absl::btree_map<uint64_t, Account> accounts_;
  uint64_t keys_ = 0;  // The sums of the accounts.
  size_t filter_bytes_ = 0;
  uint64_t new_keys_ = 0;               // Since the last freeze.
  std::optional<uint64_t> next_event_;  // Of the round under way.
  Works works_;
  // Keys for each block, event and number, of the registers whose filters can be halved.
  absl::btree_set<std::tuple<uint64_t, uint64_t, uint64_t>> by_crowding_;
};

}  // namespace tessera::results
