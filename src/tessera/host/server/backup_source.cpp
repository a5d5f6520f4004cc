#include "tessera/host/server/backup_source.h"

namespace tessera::server {

void BackupSource::open(Instant now, const Respond<admin::OpenedBackup>& respond) {
  if (backups_.size() >= most_open_) return respond({.error = "too many backups are under way"});
  // The top bit keeps it apart from the snapshots that replication opens, which count from 1.
  const uint64_t id = config::random_uid().low | uint64_t{1} << 63;
  backups_[id].last_used = now;
  snapshots_.open(id, [this, id, respond](Snapshot snapshot) {
    const auto found = backups_.find(id);
    if (found == backups_.end()) return respond({.error = "freezing the checkpoint took too long"});
    found->second.listing = encode(snapshot);
    found->second.files = std::move(snapshot.files);
    respond({.value = admin::OpenedBackup{id, found->second.listing.size(), heritage_}});
  });
}

void BackupSource::read(const admin::ReadBackup& request, Instant now,
                        const Respond<Bytes>& respond) {
  const auto found = backups_.find(request.id);
  if (found == backups_.end()) return respond({.error = "it has restarted, or closed the backup"});
  Backup& backup = found->second;
  backup.last_used = now;
  if (request.file && *request.file >= backup.files.size())
    return respond({.error = "no such file"});
  const uint64_t size = request.file ? backup.files[*request.file].size : backup.listing.size();
  if (request.size > admin::ReadBackup::kMaxBytes || request.offset > size ||
      request.size > size - request.offset) {
    return respond({.error = "the range is too long, or outside the file"});
  }
  if (!request.file) {
    return respond(
        {.value = copy_of(ByteView(backup.listing).subspan(request.offset, request.size))});
  }
  snapshots_.read(request.id, backup.files[*request.file].name, request.offset, request.size,
                  [respond, size = request.size](Bytes bytes) {
                    if (bytes.size() != size) return respond({.error = "its state is damaged"});
                    respond({.value = std::move(bytes)});
                  });
}

void BackupSource::close(uint64_t id) {
  if (backups_.erase(id) > 0) snapshots_.close(id);
}

void BackupSource::close_idle(Instant now) {
  for (auto next = backups_.begin(); next != backups_.end();) {
    const auto& [id, backup] = *next++;
    if (now - backup.last_used > kIdleLimit) close(id);
  }
}

}  // namespace tessera::server
