// A frame is one write to a segment: an envelope around a FrameHeader and records. It starts on a
// block of its own, so no write touches synced data. See docs/storage.md.
#pragma once

#include "tessera/host/storage/envelope.h"
#include "tessera/replication/ports/log.h"

namespace tessera::storage {

// Both count from 1 through a directory's life.
using SegmentNumber = uint64_t;
using FrameNumber = uint64_t;

struct FrameHeader {
  using RawEncoding = void;
  Checksum life;
  // The checksum of the frame before. It rules out stale and misplaced frames.
  Checksum previous;
  // New at each start, so that frames left behind a torn one never fit the chain again.
  uint64_t salt = 0;
  FrameNumber number = 0;
  SegmentNumber segment = 0;
  SegmentNumber first_segment = 0;  // The oldest that is not trimmed.
};

constexpr size_t kFrameOverheadBytes = sizeof(Envelope) + sizeof(FrameHeader);

// Opens each segment with a copy of the newest vote, so that any segment can become the oldest.
constexpr RecordKind kCarriedVote{0};

struct Vote {
  Index index{};
  Bytes record;
};

// The end of the log, as of one frame.
struct LogEnd {
  FrameNumber frame = 0;
  Checksum checksum;
  SegmentNumber first_segment = 1;
};

}  // namespace tessera::storage
