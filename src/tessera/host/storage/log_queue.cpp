#include "tessera/host/storage/log_queue.h"

#include <utility>

#include "tessera/base/check.h"
#include "tessera/base/codec.h"

namespace tessera::storage {
namespace {

void put(QueuedFrame& frame, ByteView bytes) {
  std::copy(bytes.begin(), bytes.end(), frame.buffer.span().begin() + frame.size);
  frame.size += bytes.size();
}

}  // namespace

LogQueue::LogQueue(const Layout& layout, const FoundLog& found)
    : layout_(layout), vote_(found.vote) {
  for (const FoundSegment& segment : found.segments) {
    segments_.push_back({segment.number, segment.used_bytes, segment.highest});
    used_bytes_ += segment.used_bytes;
  }
  if (segments_.empty()) segments_.push_back({found.end.first_segment});
}

WriteId LogQueue::append(RecordKind kind, Index index, std::span<const ByteView> parts,
                         SharedBytes tail) {
  uint64_t size = tail.size;
  for (const ByteView part : parts) size += part.size();
  TESSERA_CHECK(size <= kMaxRecordBytes && kind != kCarriedVote);
  record_header_.clear();
  Writer(record_header_).put(kind, index, size);
  size += record_header_.size();

  QueuedFrame& frame = frame_with_room(size);
  put(frame, record_header_);
  for (const ByteView part : parts) put(frame, part);
  if (tail.size > 0) {
    TESSERA_CHECK(kind != RecordKind::kVote);  // The queue keeps a copy of that.
    const size_t offset = std::exchange(frame.size, frame.size + tail.size);
    frame.gaps.push_back({offset, std::move(tail)});
  }
  frame.tally = appended_ = {appended_.write + 1, appended_.bytes + size};
  segments_.back().highest = std::max(segments_.back().highest, index);

  if (kind == RecordKind::kRestart) forget_after(index);
  if (kind == RecordKind::kVote) {
    vote_ = Vote{index};
    for (const ByteView part : parts) tessera::append(vote_->record, part);
  }
  return appended_.write;
}

void LogQueue::trim(Index through) {
  const size_t before = segments_.size();
  while (segments_.size() > 1 && segments_.front().highest <= through) {
    used_bytes_ -= segments_.front().used_bytes;
    segments_.pop_front();
  }
  // A trim becomes durable with a frame, in order with the records, so it makes one if need be.
  if (segments_.size() < before) frame_with_room(0).first_segment = segments_.front().number;
}

Index LogQueue::wipe() {
  const Index highest = std::ranges::max(segments_, {}, &Segment::highest).highest;
  close_frame();
  // Recovery expects a frame in every segment.
  segments_.back().used_bytes > 0 ? open_segment(0) : open_frame(0);
  frames_.back().wipes = true;
  return highest;
}

void LogQueue::forget_after(Index last) {
  for (Segment& segment : segments_) segment.highest = std::min(segment.highest, last);
}

LogUsage LogQueue::usage(const Tally& durable) const {
  return {appended_.bytes - durable.bytes, used_bytes_ + (empty() ? 0 : frames_.back().size)};
}

void LogQueue::exchange(std::vector<QueuedFrame>& frames) {
  for (QueuedFrame& frame : frames) {
    if (frame.buffer.size() == layout_.frame_bytes + layout_.block_bytes &&
        spare_buffers_.size() < kMaxSpareBuffers) {
      spare_buffers_.push_back(std::move(frame.buffer));
    }
  }
  frames.clear();
  close_frame();
  frames.swap(frames_);
}

QueuedFrame& LogQueue::frame_with_room(size_t bytes) {
  if (!empty() && frames_.back().size + bytes <= frames_.back().max_size) return frames_.back();
  close_frame();
  const uint64_t used_bytes = segments_.back().used_bytes;
  if (used_bytes > 0 && used_bytes + kFrameOverheadBytes + bytes > layout_.room_for_frames()) {
    open_segment(bytes);
  } else {
    open_frame(bytes);
  }
  return frames_.back();
}

void LogQueue::open_segment(size_t bytes) {
  segments_.push_back({segments_.back().number + 1});
  const Bytes carried = vote_ ? encode(kCarriedVote, *vote_) : Bytes();
  open_frame(carried.size() + bytes);
  put(frames_.back(), carried);
}

// A record that is larger than a frame, or even than a segment, stretches them.
void LogQueue::open_frame(size_t bytes) {
  const uint64_t room = layout_.room_for_frames() - segments_.back().used_bytes;
  QueuedFrame& frame = frames_.emplace_back();
  frame.max_size = std::max(std::min(room, layout_.frame_bytes), kFrameOverheadBytes + bytes);
  frame.segment = segments_.back().number;
  frame.first_segment = segments_.front().number;
  frame.tally = appended_;
  if (frame.max_size > layout_.frame_bytes || spare_buffers_.empty()) {
    const size_t with_end_block =
        std::max(frame.max_size, layout_.frame_bytes) + layout_.block_bytes;
    frame.buffer = AlignedBuffer(with_end_block, layout_.block_bytes);
  } else {
    frame.buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
}

void LogQueue::close_frame() {
  if (empty()) return;
  const uint64_t bytes = round_up(frames_.back().size, layout_.block_bytes);
  segments_.back().used_bytes += bytes;
  used_bytes_ += bytes;
}

}  // namespace tessera::storage
