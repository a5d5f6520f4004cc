// One replica as a process. server/life.h shows how its threads fit together.
#pragma once

#include <filesystem>

#include "tessera/host/admin/messages.h"
#include "tessera/host/config/cluster.h"
#include "tessera/host/config/keys.h"

namespace tessera::server {

struct Options {
  config::Cluster cluster;
  std::filesystem::path cluster_file;  // If set, it is read again when it changes, for new names.
  config::Keys keys;                   // All of them.
  GroupId group = 0;
  ReplicaId replica = 0;
  std::filesystem::path data_folder;
  // Empty for the default, which server/marks_folder.h describes.
  std::filesystem::path marks_folder;
  std::optional<uint32_t> listen_ip;  // Absent: it follows from the replica's name.
  uint16_t port = 0;
  std::optional<Address> http;  // For metrics and health.
  admin::Build build;
  bool without_vmclock = false;  // It may run though it cannot read that device.
  bool allow_faults = false;
  bool hold_unsynced_writes = false;  // Makes a kill lose what a power cut could.
  Duration sync_delay{};              // An injected fault that is there from the start.

  [[nodiscard]] size_t group_size() const { return cluster.groups[group].names.size(); }
};

// Serves until SIGTERM or SIGINT, rejoining the group whenever its own files cannot be trusted.
// Call it before any thread is started. If it cannot start or go on, it throws an exception whose
// text is for the operator.
void serve(const Options& options);
// The same, but it runs no replica, and only lends its files to `tessera recover`. It also returns
// once the generation for which they were fenced has a leader.
void lend(const Options& options);

}  // namespace tessera::server
