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

void PageFinder::set_has_rows(uint64_t event, bool has_rows) {
  const std::lock_guard lock(mutex_);
  if (has_rows) {
    with_rows_.insert(event);
  } else {
    with_rows_.erase(event);
  }
}

std::shared_ptr<const Bundles> PageFinder::bundles_of(uint64_t event) const {
  const std::lock_guard lock(mutex_);
  const auto found = events_.find(event);
  return found != events_.end() ? found->second.lock() : nullptr;
}

bool PageFinder::may_need_read(const Caller& key) const {
  if (const std::lock_guard lock(mutex_); with_rows_.contains(key.event)) return true;
  const std::shared_ptr<const Bundles> bundles = bundles_of(key.event);
  return bundles && bundles->may_have_saved(hasher_.hash_of(key.client), open_period_);
}

std::vector<BundlePage> PageFinder::pages_for(const state::View& view, const Caller& key) const {
  const std::shared_ptr<const Bundles> bundles = bundles_of(key.event);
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
