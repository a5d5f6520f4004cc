#pragma once

#include "tessera/host/admin/client.h"
#include "tessera/replication/wire/ids.h"
#include "tessera/tools/cluster/process.h"

namespace tessera::cluster {

// The processes of `cluster up`, which run until `cluster down`. Failures throw.
class DetachedCluster {
 public:
  explicit DetachedCluster(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Starts those replicas of the folder's cluster that are not running, and waits until all are
  // ready.
  // It passes over the groups that are `left_out`.
  void start_replicas(bool allow_faults, const std::vector<GroupId>& left_out = {}) const;
  // Starts a gateway on the first of `ports` that works, unless one is running. Returns its URL,
  // which is also in the folder's gateway.url.
  [[nodiscard]] std::string start_gateway(const std::vector<uint16_t>& ports) const;
  // The process that goes by this name. stop_all stops it too.
  [[nodiscard]] Daemon daemon(const std::string& name) const;
  // Returns how many were running.
  size_t stop_all() const;

 private:
  std::filesystem::path folder_;
};

}  // namespace tessera::cluster
