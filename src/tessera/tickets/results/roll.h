// Each checkpoint saves a roll of the clients that it has outcomes of. A start takes the newest
// rolls into memory, or else every client's first request would have apply wait for the disk.
#pragma once

#include <deque>

#include "tessera/base/for_each.h"
#include "tessera/tickets/results/clients.h"
#include "tessera/tickets/state/batch.h"
#include "tessera/tickets/state/store.h"

namespace tessera::results {

// After the constructor, only checkpoints use it.
class Rolls {
 public:
  // Adds the clients of the saved rolls to `clients`, which is empty.
  Rolls(const state::View& view, Clients& clients, ForEach for_each);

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
