// A zone is a set of machines that may fail together. Only the operator's commands heed zones.
#pragma once

#include "tessera/host/config/cluster.h"

namespace tessera::config {

// From each replica's "HOST:PORT" or "HOST:PORT@ZONE". Throws Error unless all or none have a zone.
Group group_of(std::vector<std::string> entries);
// The reverse.
std::vector<std::string> entries_of(const Group& group);

// These throw Error if the loss of that zone, or of any, would stop the group. A file that says so
// is still loaded, since it may be the truth.
void require_minority_in(const std::string& zone, const Group& group);
void require_spread(const Group& group);

}  // namespace tessera::config
