#include "tessera/storage/files.h"

namespace tessera::storage {

void make_folders(Disk& disk, const Path& folder) {
  Path parent = folder.root_path();
  for (const Path& name : folder.relative_path()) {
    if (!disk.exists(parent / name)) {
      disk.make_folder(parent / name);
      disk.sync_folder(parent);
    }
    parent /= name;
  }
}

void replace_file(Disk& disk, const Path& file, Magic magic, ByteView contents) {
  const Path draft = Path(file) += ".new";
  disk.remove(draft);
  const auto out = disk.create(draft);
  write_wrapped(*out, 0, magic, contents, disk.block_bytes());
  out->sync();
  disk.rename(draft, file);
  disk.sync_folder(file.parent_path());
}

}  // namespace tessera::storage
