// Groups that began before format 4, which may have sold without group 0's knowing. All of these
// need the operator's key, and throw std::runtime_error with a sentence for the operator.
#pragma once

#include "tessera/host/client/client.h"

namespace tessera::client {

struct Enrolled {
  std::vector<GroupId> live;        // They are to switch.
  std::optional<GroupId> stranded;  // The last such, as in stranded_groups.h.
};

// Has group 0 record each group that sells, so that none can be written off from now on. It must
// come before any group leaves format 3, and again between group 0's switch and any other's.
Enrolled enrol_older_groups(Client& client, const config::Cluster& file);

// Whether the trail of any event leads through the absent group. It needs every group that has run.
bool has_had_events(Client& client, const config::Cluster& file, const api::Roster& roster,
                    GroupId absent);

// As `write_off`, for a group that may have begun in format 3. It needs every group that has run,
// and throws if `absent` may have a live event. With `accept_loss` such events are archived
// instead. Returns how many were.
size_t write_off_older(Client& client, const config::Cluster& file, const api::Roster& roster,
                       GroupId absent, bool accept_loss);

// A group that has started since it was written off may have sold, until it has retired.
void require_none_returned(const api::Roster& roster);

}  // namespace tessera::client
