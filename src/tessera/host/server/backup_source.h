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

  BackupSource(Snapshots& snapshots, const Heritage& heritage)
      : snapshots_(snapshots), heritage_(heritage) {}

  void open(Instant now, const Respond<admin::OpenedBackup>& respond);
  void read(const admin::ReadBackup& request, Instant now, const Respond<Bytes>& respond);
  void close(uint64_t id);
  void close_idle(Instant now);

 private:
  struct Backup {
    Instant last_used;
    std::vector<SnapshotFile> files;
    Bytes listing;
  };

  Snapshots& snapshots_;
  Heritage heritage_;
  std::map<uint64_t, Backup> backups_;
};

}  // namespace tessera::server
