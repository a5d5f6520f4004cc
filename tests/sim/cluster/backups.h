// Takes backups the way that `tessera backup` does, restores each, and checks what it holds.
#pragma once

#include "sim/cluster/audience.h"

namespace tessera::sim {

class Backups {
 public:
  Backups(Cluster& cluster, Caller& chief, const Audience& audience)
      : cluster_(cluster), chief_(chief), audience_(audience) {}

  void start();
  [[nodiscard]] bool under_way() const { return under_way_ > 0; }

 private:
  struct Backup;
  using Ptr = std::shared_ptr<Backup>;

  void tell_all(const Ptr& backup, Duration keep_for, const Action& then);
  void copy_next(const Ptr& backup);
  void copy(const Ptr& backup, GroupId group, Index confirmed);
  void restore(const Backup& backup) const;

  Cluster& cluster_;
  Caller& chief_;
  const Audience& audience_;
  size_t under_way_ = 0;
};

}  // namespace tessera::sim
