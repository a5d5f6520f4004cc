#pragma once

#include "tessera/frontends/cli/cluster_flags.h"

namespace tessera::cli {

// Writes into the cluster file each `replace` that it has missed, and warns of a group that cannot
// say. For commands whose file is then given to every host. A `leaving` group may be silent.
void record_missed_replacements(const ClusterFlags& flags, std::optional<GroupId> leaving = {});

}  // namespace tessera::cli
