// What a vouch or a start must learn from the rest of the group.
#pragma once

#include <map>
#include <stdexcept>

#include "tessera/host/server/server.h"

namespace tessera::server {

using Statuses = std::map<ReplicaId, admin::Status>;

// The newest members that any of these has committed, or that the best log among them has.
Membership newest_members(const Statuses& statuses);
// Whether one of these would get a majority from them, as it counts votes. True in doubt.
bool can_elect(const Statuses& voters);

// The objection to a vouch when another replica leads.
struct OthersLead : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Throws std::runtime_error unless it is sure that the other replicas cannot have a leader without
// this one. One that is silent counts as a voter, unless it is among `stopped`, or its port is on
// this machine and free. For an `unused` directory, the others must be unused too. Returns the
// newest members.
Membership check_the_others(const Options& options, ReplicaSet stopped, bool unused);

// For a directory that has no record of its group's size. Throws storage::Refusal if a voter that
// answers promptly has another size than the cluster file. Returns whether any voter has answered.
bool check_size_with_the_others(const Options& options);

}  // namespace tessera::server
