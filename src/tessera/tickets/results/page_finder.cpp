#include "tessera/tickets/results/page_finder.h"

#include <absl/cleanup/cleanup.h>

namespace tessera::results {

void PageFinder::set(uint64_t event, const std::shared_ptr<const Bundles>& bundles) {
  const std::lock_guard lock(mutex_);
  if (bundles) {
    events_[event] = bundles;
  } else {
    events_.erase(event);
  }
}

std::vector<BundlePage> PageFinder::pages_for(const state::View& view, const Caller& key) const {
  std::shared_ptr<const Bundles> bundles;
  {
    const std::lock_guard lock(mutex_);
    const auto found = events_.find(key.event);
    if (found != events_.end()) bundles = found->second.lock();
  }
  if (!bundles) return {};
  return bundles->pages_for(key.event, hasher_.hash_of(key.client), view);
}

bool PageFinder::read_ahead(const state::View& view, const Caller& key) const {
  for (const BundlePage& name : pages_for(view, key)) {
    const std::array id{name.event, name.bundle, name.page};
    if (const std::lock_guard lock(mutex_); !being_read_.insert(id).second) return true;
    const absl::Cleanup done = [&] {
      const std::lock_guard lock(mutex_);
      being_read_.erase(id);
    };
    const std::optional<Bytes> page = view.get(name.key());
    if (page && find_in_bundle_page(*page, key.client)) return true;
  }
  return false;
}

}  // namespace tessera::results
