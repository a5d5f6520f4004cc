#pragma once

#include <filesystem>

#include "tessera/base/time.h"
#include "tessera/tickets/state/backend.h"

namespace tessera::state {

struct RocksOptions {
  // Filled as it is used, so an idle replica pays nothing for it.
  size_t cache_bytes = 64 * kMiB;
  // How much of the files an open verifies, and an install of trusted ones. Damage to the rest
  // shows when it is read or exported, or to the pass that then begins in the background.
  uint64_t verified_first_bytes = 64 * kMiB;
  // That pass leaves the disk to a replica that is catching up.
  Duration scrub_after = 30s;
  // Keeps flushes and compactions out of the page cache, where the file system allows. It spares
  // the first touch of that memory, but an old result's first read then waits for the disk.
  bool direct_writes = true;
  // For power-cut tests: file contents stay in the process until synced, so kill -9 loses them.
  bool hold_unsynced_writes = false;
  // An install then never lands where a restore puts its state.
  bool of_a_replica = false;
};

// These three open nothing, and may throw DiskError. A directory has more than one state only while
// an install ends, or if another directory was copied over it.
size_t count_states(const std::filesystem::path& directory);
// If so, a restored directory that is copied over this one overwrites the newest state.
bool is_where_a_restore_puts_it(const std::filesystem::path& directory);
void move_from_where_a_restore_puts_it(const std::filesystem::path& directory);

using BackendReader = std::function<void(const std::shared_ptr<Backend>&)>;

// Opens the checkpoints in `directory`, which is this backend's alone, or starts empty if it is
// absent or empty. Discards what was staged. Throws Damaged or DiskError. `meanwhile` runs on the
// caller's thread while the files are being verified, and may only read the backend.
std::shared_ptr<Backend> open_rocks_backend(const std::filesystem::path& directory,
                                            const RocksOptions& options = {},
                                            const BackendReader& meanwhile = {});
// Leaves a damaged state unopened. Until an install has replaced it, only the calls that stage and
// install may be used.
std::shared_ptr<Backend> rocks_backend_to_replace(const std::filesystem::path& directory,
                                                  const RocksOptions& options);

}  // namespace tessera::state
