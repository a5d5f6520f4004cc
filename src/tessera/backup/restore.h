// What can be done with a backup without its cluster. All of it throws std::runtime_error.
#pragma once

#include "tessera/backup/contents.h"
#include "tessera/config/cluster.h"

namespace tessera::backup {

// Checks every file's digest, then loads each group's state as a replica would, in a temporary copy
// under `scratch`.
void verify(const Path& folder, const Contents& contents, const Path& scratch);

// Verifies one group in the same way. If its files may hold erased payloads, it replaces them with
// files that don't.
void purge(const Path& folder, GroupId group, SavedGroup& saved);

// Writes a new cluster's folder as `tessera init` would, with founders that hold the backup's
// state. The cluster has a new ID and new keys, but for the one behind hold IDs. It gives out no
// position or ID that the old one, or an earlier restore, may have given out since the backup.
config::Cluster restore(const Path& folder, const Contents& contents, const Path& cluster_folder,
                        std::vector<config::Group> groups, const Settings& settings);

}  // namespace tessera::backup
