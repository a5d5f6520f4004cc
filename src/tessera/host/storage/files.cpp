#include "tessera/host/storage/files.h"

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

void replace_file(Disk& disk, const Path& file, const std::function<void(File&)>& fill) {
  const Path draft = Path(file) += ".new";
  disk.remove(draft);
  const auto out = disk.create(draft);
  fill(*out);
  out->sync();
  disk.rename(draft, file);
  disk.sync_folder(file.parent_path());
}

void replace_file(Disk& disk, const Path& file, Magic magic, ByteView contents, uint8_t version) {
  replace_file(disk, file, [&](File& out) {
    write_wrapped(out, 0, magic, contents, disk.block_bytes(), version);
  });
}

}  // namespace tessera::storage
