#include "tessera/tickets/results/read_ahead.h"

#include "tessera/compat/results/key_rows.h"

namespace tessera::results {

void read_ahead(const state::View& view, const PageFinder& finder, const Caller& caller,
                bool free_form) {
  if (!free_form) {
    load_seen(view, caller);
  } else if (!finder.read_ahead(view, caller)) {
    key_rows::load(view, caller);
  }
}

}  // namespace tessera::results
