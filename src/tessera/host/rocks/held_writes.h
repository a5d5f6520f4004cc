#pragma once

#include <rocksdb/file_system.h>

namespace tessera::state {

// The real file system, but what is appended to a file reaches it only at a sync. Killing the
// process, or closing the file, loses the rest as a power cut would.
std::shared_ptr<rocksdb::FileSystem> file_system_holding_writes();

}  // namespace tessera::state
