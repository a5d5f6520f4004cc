#include "tessera/host/storage/fence.h"

#include "tessera/base/codec.h"
#include "tessera/host/storage/directory_parts.h"
#include "tessera/host/storage/files.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

Path fence_beside_mark(Disk& disk, const DirectoryOptions& options) {
  return mark_in_use(disk, options).replace_extension("fence");
}

std::array<Path, 2> fence_files(Disk& disk, const DirectoryOptions& options) {
  return {options.folder / "fence", fence_beside_mark(disk, options)};
}

std::optional<StoredFence> read_fence_file(Disk& disk, const Path& file) {
  const auto contents = read_wrapped(*disk.open(file), 0, Magic::kFence, disk.block_bytes());
  return contents ? decode<StoredFence>(*contents) : std::nullopt;
}

}  // namespace

std::optional<StoredFence> read_fence(Disk& disk, const DirectoryOptions& options,
                                      const Identity& identity) {
  std::optional<StoredFence> newest;
  for (const Path& file : fence_files(disk, options)) {
    if (!disk.exists(file)) continue;
    const StoredFence found =
        read_fence_file(disk, file)
            .value_or(StoredFence{identity.incarnation, identity.lineage.generation});
    const bool is_ours = found.incarnation == identity.incarnation &&
                         found.generation == identity.lineage.generation;
    if (is_ours && (!newest || found.writes > newest->writes)) newest = found;
  }
  return newest;
}

void write_fence(Disk& disk, const DirectoryOptions& options, const StoredFence& fence) {
  for (const Path& file : fence_files(disk, options)) {
    make_folders(disk, file.parent_path());
    replace_file(disk, file, Magic::kFence, encode(fence));
  }
}

bool was_founded_here(Disk& disk, const DirectoryOptions& options, Incarnation founder) {
  const Path file = fence_beside_mark(disk, options);
  const auto fence = disk.exists(file) ? read_fence_file(disk, file) : std::nullopt;
  return fence && fence->founder == founder;
}

void remove_fence(Disk& disk, const DirectoryOptions& options) {
  for (const Path& file : fence_files(disk, options)) {
    if (disk.exists(file)) disk.remove(file);
  }
}

}  // namespace tessera::storage
