#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "tessera/tickets/results/bundles.h"

namespace tessera::results {

// Lets other threads ask which pages the apply thread would read for a free-form key, so that they
// can read them ahead. It is thread-safe, and may outlive its recorder.
class PageFinder {
 public:
  explicit PageFinder(ContentKey hasher) : hasher_(std::move(hasher)) {}

  // As Keys::period.
  void set_open_period(uint64_t period) { open_period_ = period; }
  // Null takes the event's out.
  void set(uint64_t event, const std::shared_ptr<const Bundles>& bundles);
  // Whether the event has keys from before bundles, which no index lists.
  void set_has_rows(uint64_t event, bool has_rows);

  // False means that the apply thread needs no read for the key, as for nearly every new one and
  // for one that it has just applied. It asks only memory.
  [[nodiscard]] bool may_need_read(const Caller& key) const;
  [[nodiscard]] std::vector<BundlePage> pages_for(const state::View& view, const Caller& key) const;
  // Reads the key's page into the store's cache, unless another thread is doing so: a burst of
  // retries shares few pages. False means that no saved bundle has the key.
  [[nodiscard]] bool read_ahead(const state::View& view, const Caller& key) const;

 private:
  [[nodiscard]] std::shared_ptr<const Bundles> bundles_of(uint64_t event) const;

  const ContentKey hasher_;
  std::atomic<uint64_t> open_period_ = 1;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::weak_ptr<const Bundles>> events_;
  absl::flat_hash_set<uint64_t> with_rows_;
  mutable absl::flat_hash_set<std::array<uint64_t, 3>> being_read_;
};

}  // namespace tessera::results
