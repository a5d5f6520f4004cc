#include "tessera/host/storage/segment_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "tessera/host/storage/end_block.h"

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

void free_surplus_files(Disk& disk, const Path& folder, const Layout& layout) {
  const AlignedBuffer filler = make_filler(1, layout.block_bytes);
  const AlignedBuffer start(1, layout.block_bytes);
  std::vector<std::string> names = disk.list(folder);
  std::ranges::reverse(names);
  size_t count = names.size();
  for (const std::string& name : names) {
    const auto file = disk.open(folder / name);
    if (count <= layout.segments && file->size() <= layout.segment_bytes) continue;
    if (!std::ranges::equal(start.span().first(file->read(0, start.span())), filler.span()))
      continue;
    disk.remove(folder / name);
    --count;
  }
}

SegmentWriter::SegmentWriter(Disk& disk, Path folder, const Layout& layout, const FoundLog& found,
                             Checksum life)
    : disk_(disk),
      folder_(std::move(folder)),
      layout_(layout),
      life_(life),
      spare_(found.spare_files.begin(), found.spare_files.end()),
      written_{found.end} {
  for (const FoundSegment& segment : found.segments)
    live_.push_back({segment.file, segment.number, {}, segment.used_bytes, segment.last});
  if (live_.empty()) return;
  // A killed process leaves writes that can be read but are not synced, in its newest segment only.
  file_ = disk_.open(folder_ / live_.back().name);
  file_->sync();
  offset_ = found.segments.back().used_bytes;
}

void SegmentWriter::erase(const FramePlace& place) {
  const auto file = disk_.open(folder_ / place.file);
  file->write(place.offset, make_filler(1, layout_.block_bytes).span());
  file->sync();
}

void SegmentWriter::restore(const FramePlace& place, ByteView frame) {
  const AlignedBuffer blocks(frame.size(), layout_.block_bytes);
  std::fill(std::ranges::copy(frame, blocks.span().begin()).out, blocks.span().end(), 0);
  const auto file = disk_.open(folder_ / place.file);
  file->write(place.offset, blocks.span());
  file->sync();
}

void SegmentWriter::record_end(const FoundLog& found) {
  if (found.segments.empty()) return;
  if (!found.has_end_block()) {
    const AlignedBuffer block(1, layout_.block_bytes);
    fill_end_block(block.span(), found.end);
    file_->write(offset_, block.span());
    file_->sync();
  }
  for (const FoundSegment& earlier : std::span(found.segments).first(found.segments.size() - 1)) {
    if (earlier.has_end_block) erase({earlier.file, earlier.used_bytes});
  }
}

void SegmentWriter::begin(uint64_t salt) {
  salt_ = salt;
  if (live_.empty()) return;
  for (LiveFile& file : live_) {
    if (&file != &live_.back()) file.stamp = disk_.stamp(folder_ / file.name);
  }
  file_->reserve();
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
  for (const auto& [offset, bytes] : std::exchange(frame.gaps, {}))
    std::memcpy(&frame.buffer.span()[offset], bytes.data.get(), bytes.size);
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
  const auto with_end = frame.buffer.span().first(blocks.size() + layout_.block_bytes);
  fill_end_block(with_end.last(layout_.block_bytes), progress.end);
  file_->write(offset_, with_end);
  if (const auto stale = stale_.find(live_.back().name); stale != stale_.end()) {
    stale->second.from = offset_ + with_end.size();
  }
  offset_ += blocks.size();
  live_.back().used_bytes = offset_;
  live_.back().last = progress.end.checksum;
  unsynced_ = true;
  written_ = progress;
}

void SegmentWriter::write_end_again() {
  const AlignedBuffer block(1, layout_.block_bytes);
  fill_end_block(block.span(), written_.end);
  file_->write(offset_, block.span());
}

Progress SegmentWriter::sync() {
  if (!unsynced_) return written_;
  file_->sync();
  unsynced_ = false;
  // Not earlier, or a kill could leave no end block. Not later, or a copy without the new segment
  // would pass for whole while it lacks what has been reported.
  if (const auto outgoing = std::exchange(outgoing_, {})) {
    const auto& [name, offset] = outgoing->end_block;
    outgoing->file->write(offset, make_filler(1, layout_.block_bytes).span());
    outgoing->file->sync();
    const auto finished = std::ranges::find(live_, name, &LiveFile::name);
    if (finished != live_.end()) finished->stamp = disk_.stamp(folder_ / name);
  }
  return written_;
}

void SegmentWriter::check_files() {
  for (LiveFile& file : live_) {
    if (!file.stamp) continue;
    const std::optional<os::FileStamp> stamp = disk_.stamp(folder_ / file.name);
    if (stamp == file.stamp) continue;
    // `touch` changes the time as a write does, so only the frames can tell.
    if (!stamp || stamp->inode != file.stamp->inode || stamp->size != file.stamp->size ||
        !has_its_frames(file)) {
      fail_as_gone(folder_ / file.name);
    }
    file.stamp = stamp;
  }
}

bool SegmentWriter::has_its_frames(const LiveFile& live) {
  const auto file = disk_.open(folder_ / live.name);
  file->sync();  // Another program may have written the same bytes.
  const AlignedBuffer buffer(live.used_bytes + layout_.block_bytes, layout_.block_bytes);
  const ByteView bytes = buffer.span().first(file->read(0, buffer.span()));
  std::optional<Checksum> last;
  uint64_t at = 0;
  while (at < std::min<uint64_t>(live.used_bytes, bytes.size())) {
    const auto frame = unwrap(Magic::kFrame, bytes.subspan(at));
    FrameHeader header;
    if (!frame || !Reader(frame->contents).get(header)) return false;
    if (header.previous != last.value_or(header.previous)) return false;
    last = frame->checksum;
    at += round_up(frame->size, layout_.block_bytes);
  }
  // An earlier copy of the file may still have its end block.
  return last == live.last && at <= bytes.size() && !unwrap(Magic::kEnd, bytes.subspan(at));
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
  // Only after the budget was lowered.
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
    check_files();  // A new stamp must not hide what another program has done.
    file->write(to -= size, filler.span().first(size));
    file->sync();
    const auto live = std::ranges::find(live_, last->first, &LiveFile::name);
    if (live != live_.end() && live->stamp) live->stamp = disk_.stamp(folder_ / live->name);
  }
  if (from >= to) stale_.erase(last);
}

void SegmentWriter::begin_segment(SegmentNumber segment) {
  sync();
  if (file_) outgoing_ = {std::move(file_), {live_.back().name, offset_}};
  if (spare_.empty()) {
    // Waiting for a trim could deadlock, since a checkpoint may need this very write.
    add_spare();
    disk_.sync_folder(folder_);
  }
  live_.push_back({*spare_.begin(), segment});
  spare_.erase(spare_.begin());
  file_ = disk_.open(folder_ / live_.back().name);
  file_->reserve();
  offset_ = 0;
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
