// The record of where a log ends. Each write puts this block behind its frame, and the next frame
// overwrites it. So a copy that has lost its last frames, in whatever way, has lost the block too.
#pragma once

#include "tessera/base/codec.h"
#include "tessera/host/storage/frame.h"

namespace tessera::storage {

// Only releases that write end blocks open a directory that has pledged this format.
constexpr uint8_t kEndBlockFormat = 5;

inline void fill_end_block(std::span<uint8_t> block, const LogEnd& end) {
  std::memcpy(block.data() + sizeof(Envelope), &end.checksum, sizeof end.checksum);
  wrap_in_place(Magic::kEnd, block, sizeof(Envelope) + sizeof end.checksum, block.size());
}

inline bool is_end_block(ByteView bytes, const LogEnd& end) {
  const auto block = unwrap(Magic::kEnd, bytes);
  return block && decode<Checksum>(block->contents) == end.checksum;
}

}  // namespace tessera::storage
