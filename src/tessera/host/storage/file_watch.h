// A file that is deleted or replaced stays open, and its syncs go on succeeding. But the next start
// would not find what they wrote. So a replica looks for its files before it reports any sync.
#pragma once

#include <array>
#include <functional>
#include <mutex>
#include <optional>

#include "tessera/base/time.h"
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

// A check of many files, which is too slow for every sync of a busy log. One thread at a time.
class PacedCheck {
 public:
  explicit PacedCheck(std::function<void()> check) : check_(std::move(check)) {}
  // It is due as soon as a name has changed, as by a deletion. A write into a file shows only after
  // a rest that is in proportion to its last run, and at most 2 s.
  void run_if_due(bool names_have_changed);

 private:
  std::function<void()> check_;
  Instant due_{};
};

// For the identity and the state of a data directory, which no sync of the log touches.
class DirectoryWatch {
 public:
  // The state must be open.
  DirectoryWatch(Disk& disk, const Path& folder);
  // Throws DiskError. Any thread may call it.
  void check();

 private:
  void watch_identity();

  std::mutex mutex_;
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
