// What `tessera status` says of the groups' load.
#pragma once

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/tickets/json/load.h"

namespace tessera::cli {

struct GroupStatus {
  api::GroupLoad load;
  uint8_t format = 0;
};

// One object for each group that has a leader. Events have their names if group 0 gives them soon.
json::Array describe_loads(const std::map<GroupId, GroupStatus>& loads, const ClusterFlags& flags);
// Two tables: the groups, and the busiest events of all.
void print_loads(const json::Array& groups);

}  // namespace tessera::cli
