#pragma once

#include <map>

#include "tessera/host/admin/client.h"
#include "tessera/replication/ports/machine.h"

namespace tessera::server {

// Serves frozen checkpoints to an operator, on the replica's thread.
class BackupSource {
 public:
  template <class T>
  using Respond = std::function<void(admin::Answered<T>)>;

  // Each pins files on the disk. More are refused.
  static constexpr size_t kMaxOpenBackups = 4;
  // One that nobody reads for this long is closed: its operator has gone.
  static constexpr Duration kIdleLimit = 30s;

  // As in Snapshots.
  struct Files {
    std::function<void(uint64_t id, std::function<void(Snapshot)> opened)> open;
    std::function<void(uint64_t id, std::string file, uint64_t offset, uint32_t size,
                       std::function<void(Bytes)> done)>
        read;
    std::function<void(uint64_t id)> close;
  };

  BackupSource(Files files, const Heritage& heritage, size_t most_open)
      : snapshots_(std::move(files)), heritage_(heritage), most_open_(most_open) {}
  BackupSource(Snapshots& snapshots, const Heritage& heritage)
      : BackupSource({std::bind_front(&Snapshots::open, &snapshots),
                      std::bind_front(&Snapshots::read, &snapshots),
                      std::bind_front(&Snapshots::close, &snapshots)},
                     heritage, kMaxOpenBackups) {}

  void open(Instant now, const Respond<admin::OpenedBackup>& respond);
  void read(const admin::ReadBackup& request, Instant now, const Respond<Bytes>& respond);
  void close(uint64_t id);
  void close_idle(Instant now);
  [[nodiscard]] bool is_open(uint64_t id) const { return backups_.contains(id); }

 private:
  struct Backup {
    Instant last_used;
    std::vector<SnapshotFile> files;
    Bytes listing;
  };

  Files snapshots_;
  Heritage heritage_;
  size_t most_open_;
  std::map<uint64_t, Backup> backups_;
};

}  // namespace tessera::server
