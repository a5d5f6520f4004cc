#pragma once

#include "tessera/host/storage/fence.h"
#include "tessera/replication/recovery/holder.h"
#include "tessera/replication/recovery/logs.h"

namespace tessera::holding {

using storage::Path;

// The data directory of a stopped replica, as a recovery reads and changes it. It is locked while
// this lives. Every call blocks, and may throw storage::DiskError.
class HeldDirectory {
 public:
  // The `meta` of the checkpoint in the state of a data directory or a set-aside folder, even if
  // that state is damaged. Empty if it has none.
  using CheckpointIn = std::function<std::optional<CheckpointMeta>(const Path& folder)>;

  // Reads all its logs. Throws storage::Refusal if it is in use, or is not this replica's.
  HeldDirectory(storage::Disk& disk, storage::DirectoryOptions options,
                const CheckpointIn& checkpoint_in);

  // With its best log, which may be one that it has set aside.
  [[nodiscard]] const recovery::Holding& holding() const { return holding_; }
  [[nodiscard]] recovery::Fence fence() const;
  // That log's entries, and the folder of its state. They never change, so any thread may read
  // them.
  [[nodiscard]] const recovery::Tail& tail() const { return tail_; }
  [[nodiscard]] const Path& state_folder() const { return state_; }
  // Where the next generation's state is to be put together.
  [[nodiscard]] Path founding_folder() const { return options_.folder / storage::kFoundingState; }

  // As in recovery::HolderPorts. Each takes effect by one rename. After the last two, the next
  // DataDirectory finishes the change, and should be told that it follows a hold.
  void write_fence(const recovery::Fence& fence);
  void found(const Lineage& lineage, Incarnation incarnation);
  void join(const Lineage& lineage);

 private:
  void read_logs(const CheckpointIn& checkpoint_in);
  void offer(recovery::ReadLog log, const Path& folder);
  void begin(const Lineage& lineage, Incarnation incarnation, storage::Stage stage);

  storage::Disk& disk_;
  storage::DirectoryOptions options_;
  std::unique_ptr<storage::Lock> lock_;
  std::unique_ptr<storage::Lock> mark_lock_;
  storage::Identity identity_;
  std::optional<storage::StoredFence> fence_;
  recovery::Holding holding_;
  recovery::Tail tail_;
  Path state_;
  bool is_blank_ = false;  // It has run here, and has logged no entry.
};

}  // namespace tessera::holding
