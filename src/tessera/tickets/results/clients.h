#pragma once

#include "tessera/base/hooks.h"
#include "tessera/compat/results/whole_clients.h"
#include "tessera/tickets/results/bundles.h"
#include "tessera/tickets/results/caller_filter.h"
#include "tessera/tickets/results/client_table.h"

namespace tessera::results {

// For all the events of one recorder.
struct ClientLimits {
  // Longer than callers go on retrying, since coming back costs the apply thread a disk read.
  uint32_t idle_s = 120;
  // About 200 MB. Past it clients go as soon as a checkpoint has their results.
  size_t max_resident = 2'000'000;
  // For the caller filters. Some 100 million clients fit.
  size_t caller_filter_bytes = 256 * kMiB;
  // For the newest saved outcomes. Some ten million fit. With free-form keys they take twice this.
  size_t shelf_bytes = 256 * kMiB;
  // In the indexes of bundles, which then take about 0.9 GiB. Older keys are in registers.
  uint64_t max_indexed_keys = 200'000'000;
  // For the registers' filters. Past 500 million keys they get crowded, and new keys cost reads.
  size_t register_filter_bytes = 1024 * kMiB;
  size_t bundles_alone = state::events_saved_alone(TESSERA_SIMULATED);
  // Outcomes that wait for a move to take them: some 300 MB, and ten seconds of a whole group.
  size_t max_trail = 4'000'000;
};

// What memory has of one event's callers. Replicas need not agree on it.
struct Callers {
  ClientTable clients;
  std::shared_ptr<Bundles> bundles;  // Null until there is one. A PageFinder shares them.
  bool has_key_rows = false;
  CallerFilter filter;
  quirk::WholeClients whole;  // It is complete, and the same on every replica.
};

// As a start loads them.
using CallersByEvent = absl::flat_hash_map<uint64_t, Callers>;

}  // namespace tessera::results
