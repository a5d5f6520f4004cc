// A file that is deleted or replaced stays open, and its syncs go on succeeding. But the next start
// would not find what they wrote. So a replica looks for its files before it reports any sync.
#pragma once

#include <array>
#include <optional>

#include "tessera/host/storage/identity.h"

namespace tessera::storage {

// Remembers which file or folder a path leads to.
class PathWatch {
 public:
  explicit PathWatch(Path path) : path_(std::move(path)), first_(look_up()) {}
  // Whether it still leads there. It takes one system call.
  [[nodiscard]] bool holds() const { return first_ && look_up() == first_; }
  // Throws DiskError if not.
  void check() const;

 private:
  using Inode = std::array<uint64_t, 3>;  // With its device.
  [[nodiscard]] std::optional<Inode> look_up() const;

  Path path_;
  std::optional<Inode> first_;
};

// For the identity and the state of a data directory, which no sync of the log touches.
class DirectoryWatch {
 public:
  // The state must be open.
  DirectoryWatch(Disk& disk, const Path& folder);
  // Throws DiskError. One thread at a time.
  void check();

 private:
  void watch_identity();

  Disk& disk_;
  Path folder_;
  Path identity_path_;
  Path state_path_;
  Path in_state_;  // Whatever was last seen there.
  std::unique_ptr<File> identity_file_;
  PathWatch identity_{identity_path_};
  PathWatch state_{state_path_};
  bool reserved_ = false;
  uint8_t pledged_ = 0;
};

}  // namespace tessera::storage
