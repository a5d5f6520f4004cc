#pragma once

#include <algorithm>

#include "tessera/base/aligned_buffer.h"

namespace tessera::storage {

// How a log budget is cut into segments and writes. It may differ from one start to the next.
struct Layout {
  // Trimming frees whole segments, so each must be a small part of the budget.
  static constexpr uint64_t kLeastSegments = 16;
  // Recovery reads a segment into memory.
  static constexpr uint64_t kMaxSegmentBytes = 64 * kMiB;
  static constexpr uint64_t kLeastSegmentBlocks = 4;
  // Larger writes are no faster. Only a single larger record makes a larger frame.
  static constexpr uint64_t kMaxFrameBytes = 4 * kMiB;

  Layout(uint64_t log_bytes, size_t block)
      : block_bytes(block),
        segment_bytes(std::clamp(log_bytes / kLeastSegments / block * block,
                                 kLeastSegmentBlocks * block, kMaxSegmentBytes)),
        segments(std::max<uint64_t>(log_bytes / segment_bytes, 2)),
        frame_bytes(std::min(segment_bytes, kMaxFrameBytes)) {}

  // What frames may take of a segment. The rest is for the end block.
  [[nodiscard]] uint64_t room_for_frames() const { return segment_bytes - block_bytes; }

  size_t block_bytes;
  uint64_t segment_bytes;
  uint64_t segments;
  uint64_t frame_bytes;
};

}  // namespace tessera::storage
