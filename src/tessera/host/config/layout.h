#pragma once

#include <filesystem>
#include <string>

#include "tessera/replication/wire/ids.h"

namespace tessera::config {

// Such as "g0-r3".
inline std::string replica_name(GroupId group, ReplicaId replica) {
  return "g" + std::to_string(group) + "-r" + std::to_string(replica);
}

// Where `init` founds a replica, and where `serve` looks for it unless told otherwise.
inline std::filesystem::path default_data_folder(const std::filesystem::path& cluster_file,
                                                 GroupId group, ReplicaId replica) {
  return cluster_file.parent_path() / replica_name(group, replica);
}

inline std::filesystem::path cluster_file_in(const std::filesystem::path& folder) {
  return folder / "cluster.toml";
}

}  // namespace tessera::config
