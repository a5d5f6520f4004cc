// The newest saved outcomes, kept in memory as their pages. Most repeats are recent, and fetching
// one from the disk takes as much processor time as a hundred requests.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "tessera/tickets/results/period.h"

namespace tessera::results {

// One checkpoint's pages. Its thread fills it, and then the apply thread reads it.
class Shelf {
 public:
  explicit Shelf(std::shared_ptr<state::ChunkPool> pool) : arena_(std::move(pool)) {}

  // One caller's pages come together. A free-form key's starts at 0.
  void add(const Caller& caller, uint64_t first, ByteView page);
  // Call it after the last add.
  void index();

  // It finds nothing of the event from now on. The apply thread may call it at any time.
  void drop_event(uint64_t event) { dropped_.insert(event); }

  void prefetch(const Caller& caller) const;
  // The result lasts as long as the shelf.
  [[nodiscard]] std::optional<Outcome> find(const Caller& caller, uint64_t counter) const;
  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  struct Page {
    uint64_t first;
    ByteView bytes;
  };
  struct Pages {
    uint64_t lowest;  // Spares most shelves a look at their pages.
    uint32_t begin;
    uint32_t end;
  };

  state::Arena arena_;
  std::vector<Page> pages_;
  std::vector<std::pair<Caller, Pages>> unindexed_;
  absl::flat_hash_map<Caller, Pages> callers_;
  size_t bytes_ = 0;
  absl::flat_hash_set<uint64_t> dropped_;
};

class Shelves {
 public:
  struct Turn {
    std::shared_ptr<Shelf> empty;
    // There is no more room for these. The checkpoint frees them, so that apply need not.
    std::vector<std::shared_ptr<Shelf>> old;
  };

  explicit Shelves(size_t max_bytes) : max_bytes_(max_bytes) {}

  // For each checkpoint, with the events dropped since the last, whose shelf is full by now.
  [[nodiscard]] Turn turn(std::span<const uint64_t> dropped);
  void drop_event(uint64_t event);
  // The result lasts until the next turn.
  [[nodiscard]] std::optional<Outcome> find(const Caller& caller, uint64_t counter) const;

 private:
  size_t max_bytes_;
  size_t bytes_ = 0;
  // Not the store's, or apply would get the fresh memory, whose first touch is slow.
  std::shared_ptr<state::ChunkPool> pool_ = std::make_shared<state::ChunkPool>();
  std::shared_ptr<Shelf> filling_ = std::make_shared<Shelf>(pool_);
  std::deque<std::shared_ptr<Shelf>> shelves_;  // Newest first.
};

}  // namespace tessera::results
