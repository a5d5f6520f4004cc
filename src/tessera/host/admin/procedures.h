// Changes to a running group that take several calls. Each waits for its result, is safe to repeat,
// and throws std::runtime_error if time runs out.
#pragma once

#include "tessera/host/admin/client.h"

namespace tessera::admin {

// Moves leadership to `to`, or for kNoReplica to any other replica. Returns the new leader.
Target hand_over(Client& client, GroupId group, ReplicaId to, Duration timeout);

// Returns once the group has committed that `place` is now at `name`.
void replace(Client& client, Target place, const std::string& name, Duration timeout);

}  // namespace tessera::admin
