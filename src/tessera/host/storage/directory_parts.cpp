#include "tessera/host/storage/directory_parts.h"

#include <fmt/format.h>

#include "tessera/host/os/path.h"

namespace tessera::storage {

DirectoryOptions checked(DirectoryOptions options) {
  options.folder = os::plain(options.folder);
  options.marks_folder = os::plain(options.marks_folder);
  if (os::is_within(options.marks_folder, options.folder)) {
    throw Refusal(fmt::format("the marks folder {} must lie outside the data directory {}",
                              options.marks_folder.string(), options.folder.string()));
  }
  return options;
}

std::unique_ptr<Lock> take_lock(Disk& disk, const Path& folder) {
  auto lock = disk.lock(folder);
  if (!lock) throw Refusal(fmt::format("{} is in use by another process", folder.string()));
  return lock;
}

void check_owner(const Identity& identity, const DirectoryOptions& options) {
  if (identity.owner == options.owner) return;
  throw Refusal(fmt::format("{} belongs to {}, not to {}", options.folder.string(),
                            describe(identity.owner), describe(options.owner)));
}

}  // namespace tessera::storage
