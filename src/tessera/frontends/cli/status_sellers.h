#pragma once

#include <map>
#include <set>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/tickets/api/types.h"

namespace tessera::cli {

// The events that several of these groups sell at once, each with those groups. Only a recovery
// that has forgotten a move can cause that. It reads every move that the groups have on record, and
// leaves out a group that does not answer.
std::map<api::EventId, std::set<GroupId>> find_rival_sellers(const std::set<GroupId>& groups,
                                                             const ClusterFlags& flags);

}  // namespace tessera::cli
