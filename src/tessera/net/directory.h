#pragma once

#include "tessera/config/cluster.h"
#include "tessera/ports/directory.h"

namespace tessera::net {

// One group of the cluster file.
class GroupDirectory final : public Directory {
 public:
  explicit GroupDirectory(config::Group group) : group_(std::move(group)) {}

  std::string name_of(ReplicaId id) override { return group_.names[id]; }
  Address resolve(const std::string& name) override;

 private:
  config::Group group_;  // Names that places have moved to follow the file's.
};

}  // namespace tessera::net
