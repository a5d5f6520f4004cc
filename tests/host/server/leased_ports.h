#pragma once

#include "tessera/host/config/layout.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera {

// Other tests may take the ports that `init` or `restore` has let go. This gives a cluster that has
// yet to start ports which are its own while `ports` lives.
inline void move_to_leased_ports(const std::filesystem::path& folder, cluster::PortLeases& ports) {
  const std::filesystem::path file = config::cluster_file_in(folder);
  config::Cluster listed = config::load_cluster(file);
  for (config::Group& group : listed.groups) {
    if (!group.retired) group = ports.lease_group(group.names.size());
  }
  config::save_cluster(listed, file);
}

}  // namespace tessera
