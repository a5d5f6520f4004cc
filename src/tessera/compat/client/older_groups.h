// Groups that began before format 4, which may have sold without group 0's knowing. All of these
// need the operator's key, and throw std::runtime_error with a sentence for the operator.
#pragma once

#include "tessera/host/client/client.h"

namespace tessera::client {

// Has group 0 record each group that sells, so that none can be written off from now on. It must
// come before any group leaves format 3, and returns those that are to switch.
std::vector<GroupId> enrol_older_groups(Client& client, const config::Cluster& file);

// As `write_off`, for a group that may have begun in format 3. It needs every group that has run,
// and throws if `absent` may have a live event. With `accept_loss` such events are archived
// instead. Returns how many were.
size_t write_off_older(Client& client, const config::Cluster& file, const api::Roster& roster,
                       GroupId absent, bool accept_loss);

// A group that has started since it was written off may have sold, until it has retired.
void require_none_returned(const api::Roster& roster);

}  // namespace tessera::client
