#include "tessera/tools/cluster/founding.h"

#include <algorithm>

#include "tessera/host/config/cluster_id.h"
#include "tessera/host/config/error.h"
#include "tessera/host/config/keys.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/config/tokens.h"
#include "tessera/host/config/zones.h"
#include "tessera/host/storage/data_directory.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::cluster {
namespace {

namespace fs = std::filesystem;

void found_replicas(const fs::path& cluster_file, const config::Cluster& cluster, GroupId group,
                    storage::Stage stage, uint8_t format) {
  storage::RealDisk disk;
  for (size_t id = 0; id < cluster.groups[group].names.size(); ++id) {
    const auto replica = static_cast<ReplicaId>(id);
    storage::found(disk, config::default_data_folder(fs::absolute(cluster_file), group, replica),
                   {cluster.id, group, replica}, stage, format, cluster.groups[group].names.size());
  }
}

}  // namespace

config::Cluster found_cluster(const fs::path& cluster_file, std::vector<config::Group> groups,
                              const Settings& settings, uint8_t format, const config::Keys& keys,
                              storage::Stage stage) {
  config::Cluster cluster{config::new_cluster_id(keys), std::move(groups), settings};
  config::validate(cluster);
  std::ranges::for_each(cluster.groups, config::require_spread);
  const fs::path key_folder = config::default_key_folder(cluster_file);
  for (const fs::path& path : {cluster_file, key_folder}) {
    if (fs::exists(path)) throw config::Error(path.string() + " exists, and is never overwritten");
  }
  config::save_keys(keys, key_folder);
  config::create_tokens(key_folder);
  for (size_t group = 0; group < cluster.groups.size(); ++group) {
    found_replicas(cluster_file, cluster, group, stage, format);
  }
  config::save_cluster(cluster, cluster_file);
  return cluster;
}

config::Cluster found_group(const fs::path& cluster_file, config::Group group,
                            const std::function<uint8_t(const config::Cluster&)>& claim) {
  return config::edit_cluster(cluster_file, [&](config::Cluster& cluster) {
    if (cluster.groups.back().names != group.names) cluster.groups.push_back(std::move(group));
    config::validate(cluster);
    config::require_spread(cluster.groups.back());
    const uint8_t format = claim(cluster);
    found_replicas(cluster_file, cluster, cluster.groups.size() - 1, storage::Stage::kFounded,
                   format);
  });
}

}  // namespace tessera::cluster
