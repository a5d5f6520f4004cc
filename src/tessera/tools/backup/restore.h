// What can be done with a backup without its cluster. All of it throws std::runtime_error.
#pragma once

#include "tessera/host/config/cluster.h"
#include "tessera/tickets/api/types.h"
#include "tessera/tools/backup/contents.h"

namespace tessera::backup {

// Whether the replica from which a group has just been copied gave a state that loads.
bool is_intact(const Path& folder, GroupId group, const SavedGroup& saved);

// Checks every file's digest, then loads each group's state as a replica would, in a temporary copy
// under `scratch`, and checks that no group or event is missing.
void verify(const Path& folder, const Contents& contents, const Path& scratch);

// Verifies a fresh copy in the same way. It rewrites the groups whose files may hold erased
// payloads, or an event that was on the move, so that each event is in exactly one, as the
// catalogue says.
// `is_archived` asks the running cluster about an event.
void finish(const Path& folder, Contents& contents,
            const std::function<bool(api::EventId)>& is_archived);

struct Restored {
  config::Cluster cluster;
  std::vector<GroupId> lost;  // The backup lacks them. They are retired, and their events archived.
};

// Writes a new cluster's folder as `tessera init` would, with founders that hold the backup's
// state. The cluster has a new ID and new keys, but for the one behind hold IDs. It gives out no
// position or ID that the old one, or an earlier restore, may have given out since the backup.
// `groups` are for those that are not retired. A backup that lacks a group needs `accept_loss`.
Restored restore(const Path& folder, const Contents& contents, const Path& cluster_folder,
                 std::vector<config::Group> groups, const Settings& settings, bool accept_loss);

}  // namespace tessera::backup
