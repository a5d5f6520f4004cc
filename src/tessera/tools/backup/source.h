#pragma once

#include "tessera/host/client/client.h"
#include "tessera/tools/backup/contents.h"
#include "tessera/tools/backup/sources.h"

namespace tessera::backup {

using Warn = std::function<void(const std::string&)>;

// This replica will not do, but another may.
class SourceFailed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One replica's frozen checkpoint. It throws SourceFailed.
class Source {
 public:
  // Has the replica make a checkpoint that covers `needed`.
  Source(admin::Client& admin, admin::Target target, Index needed);
  ~Source() { close(); }
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;

  [[nodiscard]] admin::Target target() const { return target_; }
  [[nodiscard]] Run run() const { return run_; }
  [[nodiscard]] const Heritage& heritage() const { return opened_.heritage; }
  [[nodiscard]] const Snapshot& snapshot() const { return snapshot_; }

  // From `offset` to the file's end, in order.
  void read(uint32_t file, uint64_t offset, const TakePiece& take) {
    read(file, offset, snapshot_.files[file].size, take);
  }
  // What it gave was damaged. Tells it so.
  [[noreturn]] void reject();

 private:
  void read(std::optional<uint32_t> file, uint64_t offset, uint64_t end, const TakePiece& take);
  // Consecutive pieces from `offset` on.
  std::vector<admin::Answered<Bytes>> read_some(std::optional<uint32_t> file, uint64_t offset,
                                                uint64_t end);
  void close();

  admin::Client& admin_;
  admin::Target target_;
  admin::OpenedBackup opened_;
  Run run_;
  Snapshot snapshot_;
  size_t window_ = 1;
  uint64_t piece_bytes_ = admin::ReadBackup::kMaxBytes;
  uint64_t rounds_in_time_ = 0;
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
