#pragma once

#include "tessera/host/admin/download.h"
#include "tessera/host/client/client.h"
#include "tessera/tools/backup/contents.h"
#include "tessera/tools/backup/sources.h"

namespace tessera::backup {

using Warn = std::function<void(const std::string&)>;

using admin::SourceFailed;

// One replica's frozen checkpoint. It throws SourceFailed.
class Source {
 public:
  // Has the replica make a checkpoint that covers `needed`.
  Source(admin::Client& admin, admin::Target target, Index needed);

  [[nodiscard]] admin::Target target() const { return target_; }
  [[nodiscard]] Run run() const { return run_; }
  [[nodiscard]] const Heritage& heritage() const { return download_.heritage(); }
  [[nodiscard]] const Snapshot& snapshot() const { return snapshot_; }

  // From `offset` to the file's end, in order.
  void read(uint32_t file, uint64_t offset, const TakePiece& take) {
    download_.read(file, offset, snapshot_.files[file].size, take);
  }
  // What it gave was damaged. Tells it so.
  [[noreturn]] void reject();

 private:
  admin::Client& admin_;
  admin::Target target_;
  admin::Download download_;
  Run run_;
  Snapshot snapshot_;
};

// All that the group has confirmed is at or before this.
Index confirmed_index(client::Client& client, GroupId group);
// Followers first, to spare the leader.
std::vector<admin::Target> ready_replicas(admin::Client& admin, GroupId group);
// Calls `use` with one replica after another, until it throws no SourceFailed. Throws
// std::runtime_error if none is left.
void try_replicas(admin::Client& admin, GroupId group, const Sources::Look& look,
                  const std::function<void(admin::Target)>& use, const Warn& warn);

}  // namespace tessera::backup
