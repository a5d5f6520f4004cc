#pragma once

#include <rocksdb/status.h>

#include "tessera/base/bytes.h"
#include "tessera/tickets/state/error.h"

namespace tessera::state {

inline rocksdb::Slice slice_of(ByteView bytes) { return text_of(bytes); }
inline ByteView bytes_in(const rocksdb::Slice& slice) { return bytes_of(slice.ToStringView()); }

inline void throw_if_failed(const rocksdb::Status& status) {
  if (status.ok()) return;
  // RocksDB is only asked for files that its own records name, so a missing one is damage.
  if (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound()) {
    throw Damaged("the checkpoint is damaged: " + status.ToString());
  }
  throw DiskError("the checkpoint's disk failed: " + status.ToString());
}

}  // namespace tessera::state
