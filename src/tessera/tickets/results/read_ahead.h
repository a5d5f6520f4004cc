#pragma once

#include "tessera/replication/wire/strand.h"
#include "tessera/tickets/results/page_finder.h"
#include "tessera/tickets/results/saved.h"

namespace tessera::results {

inline Caller caller_of(const Request& request) {
  return {request.scope,
          wire::is_on_strand(request) ? wire::strand_of(request.id) : request.id.client};
}

// Reads what Results::claim may need from the store to tell whether a caller's ID is new, so that
// it is then in the store's cache. Any thread may call it.
void read_ahead(const state::View& view, const PageFinder& finder, const Caller& caller,
                bool free_form);

}  // namespace tessera::results
