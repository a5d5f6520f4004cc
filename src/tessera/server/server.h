// One replica as a process. server/life.h shows how its threads fit together.
#pragma once

#include <filesystem>

#include "tessera/config/cluster.h"
#include "tessera/config/keys.h"

namespace tessera::server {

struct Options {
  config::Cluster cluster;
  config::Keys keys;  // All of them.
  GroupId group = 0;
  ReplicaId replica = 0;
  std::filesystem::path data_folder;
  // Empty for the default, which server/marks_folder.h describes.
  std::filesystem::path marks_folder;
  Address listen;               // Usually address().
  std::optional<Address> http;  // For metrics and health.
  bool allow_faults = false;
  bool hold_unsynced_writes = false;  // Makes a kill lose what a power cut could.

  [[nodiscard]] const std::vector<Address>& peers() const { return cluster.groups[group].replicas; }
  [[nodiscard]] Address address() const { return peers()[replica]; }
};

// Serves until SIGTERM or SIGINT, rejoining the group whenever its own files cannot be trusted.
// Call it before any thread is started. If it cannot start or go on, it throws an exception whose
// text is for the operator.
void serve(const Options& options);

// storage::vouch, for the replica that `serve` would run.
Index vouch(const Options& options);

}  // namespace tessera::server
