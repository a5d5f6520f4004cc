#pragma once

#include "tessera/base/prefetch.h"
#include "tessera/tickets/results/period.h"
#include "tessera/tickets/results/seen.h"

namespace tessera::results {

struct Client {
  Seen seen;
  std::array<Period::Hint, 2> hints{};  // Into the even and the odd period.
  uint32_t last_used_s = 0;             // Log time, or 0 if not since it was restored.
  bool gaps_unread = false;  // `seen` has only the highest counter, and the store has the rest.
};

struct ClientLimits {
  // Longer than callers go on retrying, since coming back costs the apply thread a disk read.
  uint32_t idle_s = 120;
  // About 200 MB. Past it clients go as soon as a checkpoint has their results.
  size_t max_resident = 2'000'000;
  // For the caller filter. Some 100 million callers fit.
  size_t caller_filter_bytes = 256 * kMiB;
  // For the newest saved outcomes. Some ten million fit, or three million with free-form keys.
  size_t shelf_bytes = 256 * kMiB;
};

// The clients that are in memory, by event. It is only a cache: replicas need not agree on it.
class Clients {
 public:
  explicit Clients(ClientLimits limits) : limits_(limits) {}

  // Null if absent. A client stays in place until the next call that is not a find.
  Client* find(const Caller& caller) {
    const auto event = events_.find(caller.event);
    if (event == events_.end()) return nullptr;
    const auto client = event->second.find(caller.client);
    return client != event->second.end() ? &client->second : nullptr;
  }
  // With many events, prefetch() itself misses the cache unless this comes a while before.
  void prefetch_event(uint64_t event) const { prefetch_key(events_, event); }
  void prefetch(const Caller& caller) const {
    const auto event = events_.find(caller.event);
    if (event != events_.end()) prefetch_key(event->second, caller.client);
  }
  Client& add(const Caller& caller, Seen seen);
  // From a roll. A client that is here already stays as it is.
  void restore(const Caller& caller, uint64_t highest, bool has_gaps);
  // They have no event in common.
  void merge(Clients other);
  void drop_event(uint64_t event);

  // Starts a pass over all clients, unless one is under way.
  void start_sweep();
  // Does a few microseconds of that pass. It keeps the clients that are in either period.
  void sweep(uint32_t now_s, const Period& even, const Period& odd);

  // Log time has stepped back by this much, and nobody has been idle for it.
  void rewind(uint32_t seconds);

  [[nodiscard]] const ClientLimits& limits() const { return limits_; }
  [[nodiscard]] size_t size() const { return size_; }

 private:
  ClientLimits limits_;
  // Two levels, so that no table is large enough for its growth to hold up apply.
  absl::flat_hash_map<uint64_t, absl::flat_hash_map<Uid, Client>> events_;
  size_t size_ = 0;
  // What a restored client counts as last used at: the time of the first sweep.
  std::optional<uint32_t> began_s_;
  std::vector<uint64_t> unswept_;
};

}  // namespace tessera::results
