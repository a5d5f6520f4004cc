// A cluster's ID also tells which service key it was founded with. So even a replica with an empty
// disk can see that it has another.
#pragma once

#include "tessera/host/config/keys.h"

namespace tessera::config {

Uid new_cluster_id(const Keys& keys);

// False for an ID from before format 2, which is wholly random and so tells nothing.
bool is_founded_with_another(Uid cluster, const Keys& keys);

}  // namespace tessera::config
