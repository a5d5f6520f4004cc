#include "tessera/host/rocks/volume_writer.h"

#include <fcntl.h>

#include <algorithm>

namespace tessera::state {
namespace {

// A write of the log waits behind at most one.
constexpr size_t kPieceBytes = 512 * kKiB;
// A file system with a journal commits it once for all of these.
constexpr size_t kFilesSyncedTogether = 32;

}  // namespace

void VolumeWriter::begin(const std::filesystem::path& file, uint64_t offset) {
  files_.size() < kFilesSyncedTogether ? write_out() : sync();
  if (buffer_.size() == 0) buffer_ = AlignedBuffer(kPieceBytes, OpenFile::kBlockBytes);
  files_.push_back({OpenFile(file, offset == 0 ? O_WRONLY | O_CREAT : O_WRONLY), offset});
  if (!hold_) files_.back().file.go_direct();
}

void VolumeWriter::append(ByteView bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), buffer_.size() - buffered_);
    std::copy_n(bytes.begin(), size, buffer_.span().begin() + buffered_);
    bytes = bytes.subspan(size);
    if ((buffered_ += size) == buffer_.size()) write_out();
  }
}

void VolumeWriter::write_out() {
  if (buffered_ == 0) return;
  const auto blocks = buffer_.span().first(round_up(buffered_, OpenFile::kBlockBytes));
  std::ranges::fill(blocks.subspan(std::exchange(buffered_, 0)), 0);
  Unsynced& last = files_.back();
  if (hold_) return tessera::append(last.held, blocks);
  last.file.write(last.offset, blocks);
  last.offset += blocks.size();
}

void VolumeWriter::sync() {
  write_out();
  for (const Unsynced& unsynced : std::exchange(files_, {})) {
    unsynced.file.write(unsynced.offset, unsynced.held);
    unsynced.file.sync();
  }
}

}  // namespace tessera::state
