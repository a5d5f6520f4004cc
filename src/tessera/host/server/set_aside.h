#pragma once

#include <atomic>

#include "tessera/host/admin/messages.h"
#include "tessera/host/storage/data_directory.h"

namespace tessera::server {

// The files from before a rejoin. They may be the last copy of a sale.
class SetAsideFiles {
 public:
  explicit SetAsideFiles(storage::DataDirectory& directory);

  [[nodiscard]] admin::SetAside status() const { return status_; }
  // True once, when the replica has applied all that the group had when it became ready.
  bool can_be_judged(const replica::Report& report);
  // Deletes those that hold no request beyond the group's `history`, and logs why any other stays.
  // It blocks, and may run on any thread.
  void drop_those_within(const CheckpointMeta& history);

 private:
  storage::DataDirectory& directory_;
  std::atomic<admin::SetAside> status_;
  std::optional<Index> ready_at_;
  bool judged_ = false;
};

}  // namespace tessera::server
