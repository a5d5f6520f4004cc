// An event's outcomes that are not in the store yet, on their way to another group.
#pragma once

#include "tessera/tickets/results/journal.h"
#include "tessera/tickets/store/store.h"

namespace tessera::results {

// One client's outcomes for consecutive counters, or with counter 0 one key's.
struct Streak {
  RequestId first;
  Bytes page;
};

// It may be handed to another thread.
class Trail {
 public:
  explicit Trail(std::shared_ptr<store::ChunkPool> pool)
      : arena_(std::make_unique<store::Arena>(std::move(pool))) {}

  void add(const RequestId& id, const Outcome& outcome) {
    records_.push_back({id, Journal::keep(outcome, *arena_)});
  }
  // These two borrow the event's records from a journal, which must never be cleared.
  void borrow(uint64_t event, std::shared_ptr<const Journal> open);
  // Unless `view` has them, which the digest as of its freeze tells.
  void borrow_frozen(uint64_t event, std::shared_ptr<const Journal> frozen, Checksum digest,
                     std::shared_ptr<const store::View> view);

  [[nodiscard]] size_t size() const { return records_.size(); }
  // Takes up to `count` outcomes. None means the end. It may wait for the disk.
  std::vector<Streak> take(size_t count);

 private:
  void gather();

  std::deque<Journal::Named> records_;
  std::unique_ptr<store::Arena> arena_;
  std::vector<std::shared_ptr<const Journal>> lenders_;
  std::function<void(std::deque<Journal::Named>&)> list_frozen_;
  bool gathered_ = false;
};

}  // namespace tessera::results
