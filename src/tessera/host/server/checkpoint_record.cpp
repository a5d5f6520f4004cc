#include "tessera/host/server/checkpoint_record.h"

#include "tessera/host/storage/files.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::server {
namespace {

constexpr const char* kFile = "checkpoint";

}  // namespace

void record_checkpoint(const storage::Path& state, ByteView meta) {
  storage::RealDisk disk;
  storage::replace_file(disk, state / kFile, storage::Magic::kCheckpoint, meta);
}

std::optional<Bytes> recorded_checkpoint(const storage::Path& state) {
  storage::RealDisk disk;
  if (!disk.exists(state / kFile)) return std::nullopt;
  return storage::read_wrapped(*disk.open(state / kFile), 0, storage::Magic::kCheckpoint,
                               disk.block_bytes());
}

}  // namespace tessera::server
