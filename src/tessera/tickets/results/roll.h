// Each checkpoint saves a roll of the clients that it has outcomes of. A start takes the newest
// rolls into memory, or else every client's first request would have apply wait for the disk.
#pragma once

#include <deque>

#include "tessera/base/for_each.h"
#include "tessera/tickets/results/clients.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

// After `load`, only checkpoints use it.
class Rolls {
 public:
  explicit Rolls(size_t max_clients) : max_clients_(max_clients) {}

  // The clients that the saved rolls have for these events. It comes first.
  CallersByEvent load(const state::View& view, std::span<const uint64_t> events, ForEach for_each);

  // It must be given each period in order, with the events that were dropped in its time.
  void save(const Period& period, std::vector<uint64_t> forgotten, state::Batch& batch);

 private:
  struct Saved {
    uint64_t number;
    size_t clients;
  };

  size_t max_clients_;
  std::deque<Saved> saved_;  // Oldest first, with consecutive numbers.
  size_t clients_ = 0;
};

}  // namespace tessera::results
