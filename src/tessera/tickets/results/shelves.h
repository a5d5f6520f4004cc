// The newest saved outcomes, kept in memory as their pages. Most repeats are recent, and fetching
// one from the disk takes as much processor time as a hundred requests.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "tessera/tickets/results/bundles.h"

namespace tessera::results {

// One checkpoint's pages. Its thread fills it, and then the apply thread reads it.
class Shelf {
 public:
  // One caller's pages come together. A key's row starts at 0.
  void add(const Caller& caller, uint64_t first, ByteView page);
  // One bundle's pages come together, and in order.
  void add(const BundlePage& name, ByteView page);
  // Call it after the last add, with the batch that the pages lie in. It keeps that one's memory.
  void index(const state::Batch& batch);

  // It finds nothing of the event from now on. The apply thread may call it at any time.
  void drop_event(uint64_t event) { dropped_.insert(event); }

  void prefetch(const Caller& caller) const;
  // The result lasts as long as the shelf.
  [[nodiscard]] std::optional<Outcome> find(const Caller& caller, uint64_t counter) const;
  [[nodiscard]] std::optional<ByteView> find(const BundlePage& name) const;
  // Bundles' pages count half. Their outcomes take twice the room, and apply itself must wait for
  // one that comes from the disk.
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

  std::shared_ptr<const state::Arena> arena_;
  std::vector<Page> pages_;
  std::vector<std::pair<Caller, Pages>> unindexed_;
  absl::flat_hash_map<Caller, Pages> callers_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint32_t> bundles_;  // Their first pages.
  size_t bundle_bytes_ = 0;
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
  [[nodiscard]] std::optional<ByteView> find(const BundlePage& name) const;

 private:
  size_t max_bytes_;
  size_t bytes_ = 0;
  std::shared_ptr<Shelf> filling_ = std::make_shared<Shelf>();
  std::deque<std::shared_ptr<Shelf>> shelves_;  // Newest first.
};

}  // namespace tessera::results
