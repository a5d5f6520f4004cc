#include "tessera/storage/mark.h"

#include <fmt/format.h>

#include "tessera/base/codec.h"
#include "tessera/storage/files.h"

namespace tessera::storage {
namespace {

// Room for the longest slot. It matters only where blocks are tiny.
constexpr size_t kSlotBytes = 128;

uint64_t offset_of(uint64_t count, size_t block_bytes) {
  return count % 2 * round_up(kSlotBytes, block_bytes);
}

}  // namespace

Path mark_file(const Path& marks_folder, const Owner& owner) {
  return marks_folder / fmt::format("{:016x}{:016x}-g{}-r{}.mark", owner.cluster.high,
                                    owner.cluster.low, owner.group, owner.replica);
}

Mark::Mark(std::unique_ptr<File> file, size_t block_bytes, const Slot& slot)
    : file_(std::move(file)), block_bytes_(block_bytes), slot_(slot) {}

void Mark::reset(Disk& disk, const Path& file, Digest life) {
  replace_file(disk, file, Magic::kMark, encode(Slot{life}));
}

std::optional<Mark> Mark::open(Disk& disk, const Path& file, Digest life) {
  if (!disk.exists(file)) return std::nullopt;
  auto in = disk.open(file);
  const size_t block_bytes = disk.block_bytes();
  std::optional<Slot> newest;
  for (const uint64_t turn : {0, 1}) {
    const auto contents =
        read_wrapped(*in, offset_of(turn, block_bytes), Magic::kMark, block_bytes);
    const auto slot = contents ? decode<Slot>(*contents) : std::nullopt;
    if (slot && (!newest || slot->count > newest->count)) newest = slot;
  }
  if (!newest || newest->life != life) return std::nullopt;
  return Mark(std::move(in), block_bytes, *newest);
}

void Mark::move_to(const LogEnd& end) {
  ++slot_.count;
  slot_.end = end;
  write_wrapped(*file_, offset_of(slot_.count, block_bytes_), Magic::kMark, encode(slot_),
                block_bytes_);
  file_->sync();
}

void Mark::sync() { file_->sync(); }

}  // namespace tessera::storage
