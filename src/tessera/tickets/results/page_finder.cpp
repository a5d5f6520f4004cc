#include "tessera/tickets/results/page_finder.h"

namespace tessera::results {

void PageFinder::set(uint64_t event, const std::shared_ptr<const Bundles>& bundles) {
  const std::lock_guard lock(mutex_);
  if (bundles) {
    events_[event] = bundles;
  } else {
    events_.erase(event);
  }
}

std::vector<BundlePage> PageFinder::pages_for(const Caller& key) const {
  std::shared_ptr<const Bundles> bundles;
  {
    const std::lock_guard lock(mutex_);
    const auto found = events_.find(key.event);
    if (found != events_.end()) bundles = found->second.lock();
  }
  if (!bundles) return {};
  return bundles->pages_for_another_thread(key.event, hasher_.hash_of(key.client));
}

}  // namespace tessera::results
