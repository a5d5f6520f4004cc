#pragma once

#include <rocksdb/status.h>

#include "tessera/store/error.h"

namespace tessera::store {

inline void throw_if_failed(const rocksdb::Status& status) {
  if (status.ok()) return;
  // RocksDB is only asked for files that its own records name, so a missing one is damage.
  if (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound()) {
    throw Damaged("the checkpoint is damaged: " + status.ToString());
  }
  throw DiskError("the checkpoint's disk failed: " + status.ToString());
}

}  // namespace tessera::store
