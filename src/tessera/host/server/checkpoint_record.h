// A copy of the newest checkpoint's `meta`, beside the state. It says where the log goes on from,
// so that a replica whose state cannot be opened still has its log, and with that its vote.
#pragma once

#include <optional>

#include "tessera/host/storage/disk.h"

namespace tessera::server {

// Call it before the log is trimmed or restarted for that checkpoint. Throws a disk's error.
void record_checkpoint(const storage::Path& state, ByteView meta);
// Empty if it is missing or damaged. It may be out of date, since release 0.3.0 writes none.
std::optional<Bytes> recorded_checkpoint(const storage::Path& state);

}  // namespace tessera::server
