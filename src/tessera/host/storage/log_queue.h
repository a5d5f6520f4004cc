// The appending side of the log: packs records into frames, and frames into segments. No disk.
#pragma once

#include <deque>

#include "tessera/host/storage/layout.h"
#include "tessera/host/storage/log_reader.h"

namespace tessera::storage {

// How much of this run's records a stage has dealt with.
struct Tally {
  WriteId write = 0;
  uint64_t bytes = 0;
};

// Records behind room for the headers. The writer fills those in, and the gaps.
struct QueuedFrame {
  struct Gap {
    size_t offset = 0;
    SharedBytes bytes;
  };

  AlignedBuffer buffer;
  std::vector<Gap> gaps;
  size_t size = kFrameOverheadBytes;
  size_t max_size = 0;
  SegmentNumber segment = 0;
  SegmentNumber first_segment = 0;
  Tally tally;
  bool wipes = false;  // It begins a segment, and all before that is to be overwritten.
};

// It has no bound of its own: the replica holds back by usage().
class LogQueue {
 public:
  static constexpr size_t kMaxRecordBytes = 16 * kMiB;

  LogQueue(const Layout& layout, const FoundLog& found);

  WriteId append(RecordKind kind, Index index, std::span<const ByteView> parts, SharedBytes tail);
  void trim(Index through);
  Index wipe();
  void forget_after(Index last);
  [[nodiscard]] LogUsage usage(const Tally& durable) const;

  [[nodiscard]] bool empty() const { return frames_.empty(); }
  // Takes back the buffers of the written `frames`, and puts all waiting frames in their place.
  void exchange(std::vector<QueuedFrame>& frames);

 private:
  // Enough for one group being written and one filling, at full speed. More are freed.
  static constexpr size_t kMaxSpareBuffers = 8;

  struct Segment {
    SegmentNumber number = 0;
    uint64_t used_bytes = 0;  // By closed frames.
    Index highest{};
  };

  QueuedFrame& frame_with_room(size_t bytes);
  void open_segment(size_t bytes);
  void open_frame(size_t bytes);
  void close_frame();

  Layout layout_;
  std::deque<Segment> segments_;
  uint64_t used_bytes_ = 0;          // By closed frames.
  std::vector<QueuedFrame> frames_;  // The last one is open.
  std::vector<AlignedBuffer> spare_buffers_;
  std::optional<Vote> vote_;
  Tally appended_;
  Bytes record_header_;
};

}  // namespace tessera::storage
