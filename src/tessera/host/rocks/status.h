#pragma once

#include <rocksdb/status.h>

#include "tessera/base/bytes.h"
#include "tessera/host/rocks/files.h"

namespace tessera::state {

inline rocksdb::Slice slice_of(ByteView bytes) { return text_of(bytes); }
inline ByteView bytes_in(const rocksdb::Slice& slice) { return bytes_of(slice.ToStringView()); }

inline void throw_if_failed(const rocksdb::Status& status) {
  if (status.ok()) return;
  // At open, RocksDB reports a failed look at a file as corruption, and keeps only the error's
  // text.
  const std::string text = status.ToString();
  const bool disk_failed =
      text.find("IO error") != std::string::npos &&
      text.find(rocksdb::Status::PathNotFound().ToString()) == std::string::npos;
  if (text.find(std::generic_category().message(EMFILE)) != std::string::npos) {
    throw OutOfDescriptors("the checkpoint cannot be opened: " + text);
  }
  // RocksDB is only asked for files that its own records name, so a missing one is damage.
  if ((status.IsCorruption() && !disk_failed) || status.IsPathNotFound() || status.IsNotFound()) {
    throw Damaged("the checkpoint is damaged: " + text);
  }
  throw DiskError("the checkpoint's disk failed: " + text);
}

}  // namespace tessera::state
