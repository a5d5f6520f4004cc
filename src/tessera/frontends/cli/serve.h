#pragma once

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/host/admin/messages.h"

namespace tessera::cli {

// `tessera recover --lend`. The texts are those of serve's flags, and the last three may be empty.
void lend(const ClusterFlags& cluster, const std::string& data, const std::string& marks,
          const std::string& name, const std::string& listen, const admin::Build& build);

}  // namespace tessera::cli
