// The record of where a log ends. Each write puts this block behind its frame, and the next frame
// overwrites it. So a copy that has lost its last frames, in whatever way, has lost the block too.
#pragma once

#include "tessera/base/codec.h"
#include "tessera/host/storage/frame.h"
#include "tessera/host/storage/proof.h"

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

// The note of the end is a small file beside the segments. It follows each sync, but is never
// synced itself, so the log is at least as long as it says. It exposes a second copy of the
// directory that broke off before the segments, and left the first one's log with its end block.
constexpr const char* kEndNote = "log-end";

inline void write_end_note(Memory& note, Checksum life, const LogEnd& end) {
  const Checksum check = checksum_of(encode(life, end.frame));
  note.write(encode(check, Checksum{end.frame}));
}

// Zero if it is damaged, or of another life.
inline FrameNumber read_end_note(Memory& note, Checksum life) {
  const Bytes bytes = note.read();
  Checksum check;
  Checksum frame;
  const bool sound =
      Reader(bytes).get(check, frame) && check == checksum_of(encode(life, frame.value));
  return sound ? frame.value : 0;
}

}  // namespace tessera::storage
