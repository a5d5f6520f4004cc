// A group of format 3 lists no standstills, so only its events' feeds tell of its outages.
#pragma once

#include <set>

#include "tessera/host/client/client.h"
#include "tessera/tickets/api/standstill.h"

namespace tessera::bench {

// Adds the gaps that the event's feed shows, if it is in one of the groups. They have no positions.
void add_unlisted_gaps(client::Client& client, api::EventId event, const std::set<GroupId>& groups,
                       Duration timeout, std::vector<api::Standstill>& found);

}  // namespace tessera::bench
