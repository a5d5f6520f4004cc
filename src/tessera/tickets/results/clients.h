#pragma once

#include "tessera/compat/results/whole_clients.h"
#include "tessera/tickets/results/caller_filter.h"
#include "tessera/tickets/results/period.h"
#include "tessera/tickets/results/seen.h"

namespace tessera::results {

struct Client {
  Seen seen;
  std::array<Period::Hint, 2> hints{};  // Into the even and the odd period.
  uint32_t last_used_s = 0;             // By the recorder's age.
  bool gaps_unread = false;  // `seen` has only the highest counter, and the store has the rest.
};

// For all the events of one recorder.
struct ClientLimits {
  // Longer than callers go on retrying, since coming back costs the apply thread a disk read.
  uint32_t idle_s = 120;
  // About 200 MB. Past it clients go as soon as a checkpoint has their results.
  size_t max_resident = 2'000'000;
  // For the caller filters. Some 100 million callers fit.
  size_t caller_filter_bytes = 256 * kMiB;
  // For the newest saved outcomes. Some ten million fit, or three million with free-form keys.
  size_t shelf_bytes = 256 * kMiB;
};

// What memory has of one event's callers. It is only a cache: replicas need not agree on it.
struct Callers {
  absl::flat_hash_map<Uid, Client> clients;
  CallerFilter filter;
  quirk::WholeClients whole;  // This alone is complete, and the same on every replica.
};

// As a start loads them.
using CallersByEvent = absl::flat_hash_map<uint64_t, Callers>;

}  // namespace tessera::results
