#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "tessera/tickets/results/bundles.h"

namespace tessera::results {

// Lets other threads ask which pages the apply thread would read for a free-form key, so that they
// can read them ahead. It is thread-safe, and may outlive its recorder.
class PageFinder {
 public:
  explicit PageFinder(ContentKey hasher) : hasher_(std::move(hasher)) {}

  // Null takes the event's out.
  void set(uint64_t event, const std::shared_ptr<const Bundles>& bundles);
  [[nodiscard]] std::vector<BundlePage> pages_for(const Caller& key) const;

 private:
  const ContentKey hasher_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::weak_ptr<const Bundles>> events_;
};

}  // namespace tessera::results
