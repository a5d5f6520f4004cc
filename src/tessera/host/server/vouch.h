#pragma once

#include <map>

#include "tessera/host/admin/messages.h"
#include "tessera/host/server/server.h"
#include "tessera/host/storage/data_directory.h"

namespace tessera::server {

// Replicas that take themselves for voters. One whose admission was never committed may be wrong.
using Voters = std::map<ReplicaId, admin::Status>;

// Whether one of them would get a majority of the votes that it counts, or may for all that their
// statuses tell.
[[nodiscard]] bool can_elect(const Voters& voters);

// storage::vouch, for the replica that `serve` would run. It throws std::runtime_error unless it is
// sure that the other replicas cannot have a leader without this one. One that is silent counts as
// a voter, unless it is among `stopped`, or its port is on this machine and free. Returns what it
// achieved, for the operator.
std::string vouch(const Options& options, ReplicaSet stopped, storage::ShortLog short_log);

// Deletes the proof that a stopped replica has on this machine, so that the copy of its files that
// stays here never votes unwitnessed. Returns what it found, for the operator.
std::string vacate(const Options& options);

}  // namespace tessera::server
