#pragma once

#include "tessera/host/rocks/files.h"

namespace tessera::state {

// Appends to one file after another, past the page cache.
class VolumeWriter {
 public:
  // For power-cut tests, `hold` keeps what is written in the process until it is synced.
  explicit VolumeWriter(bool hold) : hold_(hold) {}

  // Goes on in this file, at the start of a block.
  void begin(const std::filesystem::path& file, uint64_t offset);
  void append(ByteView bytes);
  // Makes all of it durable, each file filled up with zeros to a whole block.
  void sync();

 private:
  struct Unsynced {
    OpenFile file;
    uint64_t offset;  // Of the next write.
    Bytes held;
  };

  void write_out();

  bool hold_;
  std::vector<Unsynced> files_;
  AlignedBuffer buffer_;
  size_t buffered_ = 0;
};

}  // namespace tessera::state
