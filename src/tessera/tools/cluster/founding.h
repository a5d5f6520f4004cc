// The only code that makes founders: replicas that may vote although their disks are empty.
#pragma once

#include <functional>

#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/storage/identity.h"

namespace tessera::cluster {

// Writes a new cluster file, and beside it the keys and each replica's data directory. Throws
// config::Error if the file or the keys are already there.
config::Cluster found_cluster(const std::filesystem::path& cluster_file,
                              std::vector<config::Group> groups, const Settings& settings,
                              uint8_t format = kLogFormat,
                              const config::Keys& keys = config::generate_keys(),
                              storage::Stage stage = storage::Stage::kFounded);

// Makes one more group's data directories beside the file, and adds the group to the file unless an
// earlier try has. First `claim` sees what the file would be, and may throw. It returns the format
// to begin in.
config::Cluster found_group(const std::filesystem::path& cluster_file, config::Group group,
                            const std::function<uint8_t(const config::Cluster&)>& claim);

}  // namespace tessera::cluster
