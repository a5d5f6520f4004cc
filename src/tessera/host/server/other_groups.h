// What a vouch that accepts a loss must learn from the cluster's other groups.
#pragma once

#include <span>

#include "tessera/host/server/server.h"

namespace tessera::server {

// Files whose log ends at `log_time` still hold every event that left their group afterwards. A
// group that went back to them would sell such an event beside the group that has it now.
//
// So this throws std::runtime_error if another group may have taken an event of this one since
// then, or if a group does not answer and is not among `stopped`.
void check_no_event_has_left(const Options& options, UnixMs log_time,
                             std::span<const GroupId> stopped);

}  // namespace tessera::server
