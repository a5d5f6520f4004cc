// A zone is a set of machines that may fail together. Only the operator's commands heed zones.
#pragma once

#include "tessera/host/config/cluster.h"

namespace tessera::config {

// Only the cluster file has zones. So one that has missed a `replace` learns the new machine's name
// from the group, but not its zone.
constexpr std::string_view kUnknownZone = "unknown";
inline bool may_be_in(std::string_view zone, std::string_view listed) {
  return listed == zone || listed == kUnknownZone;
}

// From each replica's "HOST:PORT" or "HOST:PORT@ZONE". Throws Error unless all or none have a zone.
Group group_of(std::vector<std::string> entries);
// The reverse.
std::vector<std::string> entries_of(const Group& group);

// These throw Error if the loss of that zone, or of any, would stop the group. A file that says so
// is still loaded, since it may be the truth.
void require_minority_in(const std::string& zone, const Group& group);
void require_spread(const Group& group);
// Throws Error if the group has zones, and a program that runs this log format may not read them.
void require_readable_zones(const Group& group, uint8_t format);

}  // namespace tessera::config
