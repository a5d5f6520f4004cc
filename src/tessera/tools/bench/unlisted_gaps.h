// No group lists its wait for the settlement of a loss, and one of format 3 lists no standstills at
// all. Only its events' feeds tell of those.
#pragma once

#include <span>

#include "tessera/host/client/client.h"
#include "tessera/tickets/api/standstill.h"

namespace tessera::bench {

// Adds the gaps that the events' feeds show, and that no group has listed. They
// have no positions.
void add_unlisted_gaps(client::Client& client, std::span<const api::EventId> events,
                       Duration timeout, std::vector<api::Standstill>& found);

}  // namespace tessera::bench
