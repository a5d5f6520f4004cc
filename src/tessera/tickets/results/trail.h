// An event's outcomes that are not in the store yet, on their way to another group.
#pragma once

#include "tessera/tickets/results/period.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

// One client's outcomes for consecutive counters, or with counter 0 one key's.
struct Streak {
  RequestId first;
  Bytes page;
};

// A streak of one.
Streak streak_of(const RequestId& id, const Outcome& outcome);

struct EventStreak {
  uint64_t event = 0;
  Streak streak;
};

// It may be handed to another thread.
class Trail {
 public:
  explicit Trail(std::shared_ptr<state::ChunkPool> pool)
      : arena_(std::make_unique<state::Arena>(std::move(pool))) {}

  void add(const RequestId& id, const Outcome& outcome) {
    records_.push_back({id, Period::keep(outcome, *arena_)});
  }
  // These two borrow the event's records from a period, which must never be cleared.
  void borrow(uint64_t event, std::shared_ptr<const Period> open);
  // Unless `view` has them, which the digest as of its freeze tells.
  void borrow_frozen(uint64_t event, std::shared_ptr<const Period> frozen, Checksum digest,
                     std::shared_ptr<const state::View> view);

  [[nodiscard]] size_t size() const { return records_.size(); }
  // Takes up to `count` outcomes. None means the end. It may wait for the disk.
  std::vector<Streak> take(size_t count);

 private:
  void gather();

  std::deque<Period::Named> records_;
  std::unique_ptr<state::Arena> arena_;
  std::vector<std::shared_ptr<const Period>> lenders_;
  std::function<void(std::deque<Period::Named>&)> list_frozen_;
  bool gathered_ = false;
};

}  // namespace tessera::results
