#include "tessera/tickets/results/read_ahead.h"

#include "tessera/compat/results/key_rows.h"

namespace tessera::results {

void read_ahead(const state::View& view, const PageFinder& finder, const Caller& caller,
                bool free_form) {
  if (!free_form) return void(load_seen(view, caller));
  for (const BundlePage& name : finder.pages_for(caller)) {
    const std::optional<Bytes> page = view.get(name.key());
    if (page && find_in_bundle_page(*page, caller.client)) return;
  }
  key_rows::load(view, caller);
}

}  // namespace tessera::results
