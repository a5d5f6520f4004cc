#include "tessera/tools/backup/contents.h"

#include <fmt/format.h>

#include <algorithm>

#include "tessera/base/codec.h"
#include "tessera/compat/backup/with_keys.h"
#include "tessera/host/rocks/files.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::backup {
namespace {

// Part of the format: each piece's digest seeds the next one's.
constexpr uint64_t kPieceBytes = kMiB;

bool is_sound(const SavedGroup& group) {
  return group.digests.size() == group.snapshot.files.size();
}

// The checksum leaves out the zeros that fill the last block.
bool has_only_padding_after(ByteView bytes, size_t size) {
  const size_t block = storage::RealDisk().block_bytes();
  return bytes.size() % block == 0 && bytes.size() - size < block &&
         std::ranges::all_of(bytes.subspan(size), std::logical_not());
}

}  // namespace

std::optional<Envelope> read_envelope(const Path& file) {
  const Bytes bytes = state::read_at(file, 0, std::filesystem::file_size(file));
  const auto unwrapped = storage::unwrap(storage::Magic::kBackup, bytes);
  if (!unwrapped || !has_only_padding_after(bytes, unwrapped->size)) return std::nullopt;
  return Envelope{copy_of(unwrapped->contents), unwrapped->version};
}

Contents read_contents(const Path& folder) {
  const Path file = folder / "contents";
  if (!std::filesystem::exists(file)) {
    throw std::runtime_error(folder.string() +
                             " is not a finished backup: it has no contents file");
  }
  std::optional<Contents> contents;
  if (const std::optional<Envelope> envelope = read_envelope(file)) {
    contents = envelope->version < 3 ? decode_with_keys(envelope->contents)
                                     : decode<Contents>(envelope->contents);
  }
  if (!contents || contents->groups.empty() || contents->groups[0].retired() ||
      !std::ranges::all_of(contents->groups, is_sound)) {
    throw std::runtime_error(file.string() + " is damaged");
  }
  return std::move(*contents);
}

void write_contents(const Path& folder, const Contents& contents) {
  uint8_t format = kOldestFormat;
  for (const SavedGroup& group : contents.groups) {
    if (!group.retired()) format = std::max(format, checkpoint_of(group.snapshot).format);
  }
  storage::RealDisk disk;
  storage::replace_file(disk, folder / "contents", storage::Magic::kBackup, encode(contents),
                        format);
}

Path group_folder(const Path& folder, GroupId group) { return folder / fmt::format("g{}", group); }

Path path_of(const Path& folder, GroupId group, const SnapshotFile& file) {
  if (file.name.empty() || file.name.starts_with('.') || file.name.find('/') != std::string::npos) {
    throw std::runtime_error(fmt::format("group {} lists a file with an impossible name", group));
  }
  return group_folder(folder, group) / file.name;
}

CheckpointMeta checkpoint_of(const Snapshot& snapshot) {
  auto meta = decode_meta(snapshot.meta);
  if (!meta) throw std::runtime_error("the checkpoint's own record is missing or damaged");
  return std::move(*meta);
}

void write_group(const Path& folder, GroupId group, SavedGroup& saved,
                 const std::function<void(uint32_t file, const TakePiece& take)>& fetch) {
  std::filesystem::remove_all(group_folder(folder, group));
  storage::RealDisk().make_folder(group_folder(folder, group));
  saved.digests.clear();
  for (const SnapshotFile& file : saved.snapshot.files) {
    const Path path = path_of(folder, group, file);
    state::write_at(path, 0, {});
    fetch(saved.digests.size(),
          [&](uint64_t offset, ByteView piece) { state::write_at(path, offset, piece); });
    state::sync_path(path);
    saved.digests.push_back(scan_file(path, file.size));
  }
  state::sync_path(group_folder(folder, group));
}

Checksum scan_file(const Path& path, uint64_t size, const TakePiece& take) {
  if (!std::filesystem::exists(path)) throw std::runtime_error(path.string() + " is missing");
  if (const uint64_t found = std::filesystem::file_size(path); found != size) {
    throw std::runtime_error(
        fmt::format("{} is damaged: it has {} bytes, not {}", path.string(), found, size));
  }
  Checksum digest;
  for (uint64_t offset = 0; offset < size; offset += kPieceBytes) {
    const Bytes piece = state::read_at(path, offset, std::min(kPieceBytes, size - offset));
    digest = checksum_of(piece, digest.value);
    if (take) take(offset, piece);
  }
  return digest;
}

}  // namespace tessera::backup
