// Changes to a running group that take several calls. Each waits for its result, is safe to repeat,
// and throws std::runtime_error if time runs out.
#pragma once

#include "tessera/host/admin/client.h"

namespace tessera::admin {

// Moves leadership to `to`, or for kNoReplica to any other replica. Returns the new leader.
Target hand_over(Client& client, GroupId group, ReplicaId to, Duration timeout);

// Tells a running replica that its machine has only rebooted. Returns false if it has a proof
// anyway, and throws std::runtime_error with the next step if it refuses.
bool vouch(Client& client, Target target);

// The format that the group's leader has committed.
uint8_t format_of(Client& client, GroupId group, Duration timeout);

// A sentence for each replica that keeps the group from switching: it runs an earlier release, or
// has a vote and is silent. `statuses` are the group's, by place.
std::vector<std::string> obstacles_to_switch(GroupId group,
                                             std::span<const Answered<Status>> statuses);

// All must have: two that had not could still elect a leader with a disk from before the switch.
bool have_all_switched(std::span<const Answered<Status>> statuses);

// Returns once each replica has committed the switch to this release's format. It begins only while
// there is no obstacle.
void switch_format(Client& client, GroupId group, Duration timeout);

}  // namespace tessera::admin
