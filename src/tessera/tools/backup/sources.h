#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "tessera/host/admin/client.h"

namespace tessera::backup {

// Gives each of a group's replicas at most once, to be copied.
class Sources {
 public:
  // Finds those that are ready just now, best first.
  using Look = std::function<std::vector<admin::Target>()>;

  Sources(size_t replicas, Look look) : replicas_(replicas), look_(std::move(look)) {}

  // None is ready while a group changes its leader, so it looks again for that long.
  std::optional<admin::Target> next(Duration patience);

 private:
  size_t replicas_;
  Look look_;
  std::vector<ReplicaId> given_;
};

}  // namespace tessera::backup
