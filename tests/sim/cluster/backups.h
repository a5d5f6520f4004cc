// Takes backups the way that `tessera backup` does, restores each, and checks what it holds.
#pragma once

#include "sim/cluster/audience.h"
#include "sim/cluster/warehouse.h"

namespace tessera::sim {

class Backups {
 public:
  Backups(Cluster& cluster, Caller& chief, const Audience& audience)
      : cluster_(cluster), chief_(chief), audience_(audience) {}

  void start();
  void show_to(const Warehouse& warehouse) { warehouse_ = &warehouse; }
  // A step of the clocks can end a lease. The real command then fails, so it promises nothing.
  void expect_lapses() { may_lapse_ = true; }
  [[nodiscard]] bool under_way() const { return under_way_ > 0; }

 private:
  struct Backup;
  using Ptr = std::shared_ptr<Backup>;

  // `then` hears whether any group's lease had lapsed.
  void tell_all(const Ptr& backup, const api::Command& command,
                const std::function<void(bool)>& then);
  void copy_next(const Ptr& backup);
  void copy(const Ptr& backup, GroupId group, Index confirmed);
  void restore(const Backup& backup) const;

  Cluster& cluster_;
  Caller& chief_;
  const Audience& audience_;
  const Warehouse* warehouse_ = nullptr;
  size_t under_way_ = 0;
  bool may_lapse_ = false;
};

}  // namespace tessera::sim
