#pragma once

#include "tessera/host/admin/client.h"
#include "tessera/host/os/clock.h"
#include "tessera/tools/backup/keeping.h"

namespace tessera::backup {

// One copy of the whole cluster: which groups it needs, and that no event slips between them. It
// throws std::runtime_error.
class Round {
 public:
  // `kept_for` is as in Keeping.
  explicit Round(const client::Options& options, Duration kept_for = 60s);

  [[nodiscard]] UnixMs began() const { return began_; }
  [[nodiscard]] client::Client& client() { return client_; }
  // The catalogue's group comes last, and must be frozen last. It then knows every event in the
  // others' copies.
  [[nodiscard]] const std::vector<GroupId>& groups() const { return groups_; }

  // For when each group's checkpoint has been frozen.
  void end_keeping() { keeping_->end(); }
  // For when the copy is safe. It feeds the metric of a backup's age.
  void announce(admin::Client& admin) const;

 private:
  UnixMs began_ = os::wall_clock();
  client::Client client_;
  std::vector<GroupId> groups_;
  std::unique_ptr<Keeping> keeping_;
};

}  // namespace tessera::backup
