#include "tessera/host/storage/segment_writer.h"

#include <fmt/format.h>

#include <cstring>
#include <utility>

namespace tessera::storage {
namespace {

// The log's own writes wait behind one, for about a millisecond.
constexpr size_t kWipePieceBytes = 512 * kKiB;

// Not zero: a virtual disk may take zeros as a reason to allocate nothing.
AlignedBuffer make_filler(size_t bytes, size_t block_bytes) {
  AlignedBuffer filler(bytes, block_bytes);
  std::memset(filler.span().data(), 0xee, filler.size());
  return filler;
}

}  // namespace

SegmentWriter::SegmentWriter(Disk& disk, Path folder, const Layout& layout, const FoundLog& found,
                             Checksum life, uint64_t salt)
    : disk_(disk),
      folder_(std::move(folder)),
      layout_(layout),
      life_(life),
      salt_(salt),
      spare_(found.spare_files.begin(), found.spare_files.end()),
      written_{found.end} {
  for (const FoundSegment& segment : found.segments)
    live_.push_back({segment.file, segment.number});
  if (live_.empty()) return;
  // A killed process leaves writes that can be read but are not synced, in its newest segment only.
  file_ = disk_.open(folder_ / live_.back().name);
  file_->sync();
  offset_ = found.segments.back().used_bytes;
  file_bytes_ = file_->size();
}

void SegmentWriter::erase(const FramePlace& torn) {
  const auto file = disk_.open(folder_ / torn.file);
  file->write(torn.offset, make_filler(1, layout_.block_bytes).span());
  file->sync();
}

void SegmentWriter::restore(const FramePlace& place, ByteView frame) {
  const AlignedBuffer blocks(frame.size(), layout_.block_bytes);
  std::fill(std::ranges::copy(frame, blocks.span().begin()).out, blocks.span().end(), 0);
  const auto file = disk_.open(folder_ / place.file);
  write_frame(*file, file->size(), place.offset, blocks.span());
  file->sync();
}

// A growing file that ended with its last frame could not be told from one that was cut short.
void SegmentWriter::write_frame(File& file, uint64_t file_bytes, uint64_t offset,
                                ByteView blocks) const {
  const uint64_t end = offset + blocks.size();
  if (end < file_bytes || end >= layout_.segment_bytes) return file.write(offset, blocks);
  const AlignedBuffer with_filler = make_filler(blocks.size() + 1, layout_.block_bytes);
  std::ranges::copy(blocks, with_filler.span().begin());
  file.write(offset, with_filler.span());
}

void SegmentWriter::lay_out() {
  for (const std::string& name : std::exchange(spare_, {})) {
    if (file_count() < layout_.segments &&
        disk_.open(folder_ / name)->size() == layout_.segment_bytes) {
      spare_.insert(name);
    } else {
      disk_.remove(folder_ / name);
    }
  }
  make_up_files();
}

void SegmentWriter::make_up_files() {
  const AlignedBuffer filler =
      make_filler(std::min<size_t>(layout_.frame_bytes, kBulkPieceBytes), layout_.block_bytes);
  const std::set<std::string> earlier = spare_;
  try {
    while (file_count() < layout_.segments) {
      const auto file = add_spare();
      for (uint64_t at = 0; at < layout_.segment_bytes; at += filler.size()) {
        file->write(at, filler.span().first(std::min(filler.size(), layout_.segment_bytes - at)));
      }
      file->sync();
    }
  } catch (const DiskError&) {
    // A disk that they have filled would fail the next start, whatever its budget.
    for (const std::string& name : std::exchange(spare_, earlier)) {
      if (!earlier.contains(name)) disk_.remove(folder_ / name);
    }
    throw;
  }
  disk_.sync_folder(folder_);
}

std::pair<ByteView, Progress> SegmentWriter::wrap(QueuedFrame& frame) const {
  const FrameHeader header{.life = life_,
                           .previous = written_.end.checksum,
                           .salt = salt_,
                           .number = written_.end.frame + 1,
                           .segment = frame.segment,
                           .first_segment = frame.first_segment};
  std::memcpy(frame.buffer.span().data() + sizeof(Envelope), &header, sizeof header);
  const Wrapped wrapped =
      wrap_in_place(Magic::kFrame, frame.buffer.span(), frame.size, layout_.block_bytes);
  return {wrapped.blocks, {{header.number, wrapped.checksum, frame.first_segment}, frame.tally}};
}

std::optional<MarkMove> SegmentWriter::move_carrying(QueuedFrame& frame, size_t room) const {
  if (frame.size > room || unsynced_ || live_.empty() || live_.back().segment != frame.segment ||
      frame.first_segment != written_.end.first_segment) {
    return std::nullopt;
  }
  const auto [blocks, progress] = wrap(frame);
  return MarkMove{progress, written_.end, copy_of(blocks.first(frame.size))};
}

void SegmentWriter::write(QueuedFrame& frame) {
  if (frame.wipes) {
    wipe_before_ = frame.segment;
    for (const std::string& name : spare_) stale_[name] = {0, layout_.segment_bytes};
  }
  if (live_.empty() || live_.back().segment != frame.segment) begin_segment(frame.segment);
  const auto [blocks, progress] = wrap(frame);
  append_blocks(blocks);
  written_ = progress;
}

void SegmentWriter::append_blocks(ByteView blocks) {
  write_frame(*file_, file_bytes_, offset_, blocks);
  offset_ += blocks.size();
  if (const auto stale = stale_.find(live_.back().name); stale != stale_.end()) {
    stale->second.from = offset_;
  }
  unsynced_ = true;
}

Progress SegmentWriter::sync() {
  if (unsynced_) file_->sync();
  unsynced_ = false;
  return written_;
}

void SegmentWriter::release_before(SegmentNumber first) {
  for (; !live_.empty() && live_.front().segment < first; live_.pop_front()) {
    const Path file = folder_ / live_.front().name;
    if (file_count() > layout_.segments || disk_.open(file)->size() > layout_.segment_bytes) {
      disk_.remove(file);
      stale_.erase(live_.front().name);
    } else {
      spare_.insert(live_.front().name);
      if (live_.front().segment < wipe_before_)
        stale_[live_.front().name] = {0, layout_.segment_bytes};
    }
  }
  // Only after the budget was lowered. Without a mark, a missing file may have been the newest.
  if (file_count() < layout_.segments) make_up_files();
}

// The last file first, since the log may well overwrite the first ones itself.
void SegmentWriter::wipe_piece() {
  const auto last = std::prev(stale_.end());
  auto& [from, to] = last->second;
  const auto file = disk_.open(folder_ / last->first);
  const AlignedBuffer filler = make_filler(kWipePieceBytes, layout_.block_bytes);
  if (from == 0 && to == layout_.segment_bytes) {
    // Writes begin at the start and wiping ends there, so the start tells for the whole file.
    const AlignedBuffer start(kWipePieceBytes, layout_.block_bytes);
    const ByteView found = start.span().first(file->read(0, start.span()));
    if (std::ranges::equal(found, filler.span().first(found.size()))) to = 0;
  }
  if (from < to) {
    const uint64_t size = std::min<uint64_t>(to - from, kWipePieceBytes);
    file->write(to -= size, filler.span().first(size));
    file->sync();
  }
  if (from >= to) stale_.erase(last);
}

// An empty frame of the next segment. A reader stops before it, but find_sign_of_more sees it.
void SegmentWriter::point_to(SegmentNumber next) {
  QueuedFrame pointer;
  pointer.buffer = AlignedBuffer(kFrameOverheadBytes, layout_.block_bytes);
  pointer.size = kFrameOverheadBytes;
  pointer.segment = next;
  append_blocks(wrap(pointer).first);
}

void SegmentWriter::begin_segment(SegmentNumber segment) {
  // Within the budget, the count of files shows that a copy lacks the newest. Past it, this does.
  if (spare_.empty() && file_) point_to(segment);
  sync();
  if (spare_.empty()) {
    // Waiting for a trim could deadlock, since a checkpoint may need this very write.
    add_spare();
    disk_.sync_folder(folder_);
  }
  live_.push_back({*spare_.begin(), segment});
  spare_.erase(spare_.begin());
  file_ = disk_.open(folder_ / live_.back().name);
  offset_ = 0;
  file_bytes_ = file_->size();
}

std::unique_ptr<File> SegmentWriter::add_spare() {
  for (size_t number = file_count();; ++number) {
    const std::string name = fmt::format("{:04}.seg", number);
    if (disk_.exists(folder_ / name)) continue;
    spare_.insert(name);
    return disk_.create(folder_ / name);
  }
}

}  // namespace tessera::storage
