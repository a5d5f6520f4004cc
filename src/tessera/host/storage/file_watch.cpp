#include "tessera/host/storage/file_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "tessera/host/os/clock.h"
#include "tessera/host/storage/data_directory.h"

namespace tessera::storage {

// It asks for no times: Linux would then stamp the next write exactly, at a cost to its sync.
std::optional<PathWatch::Inode> PathWatch::look_up() const {
  struct statx status {};
  if (::statx(AT_FDCWD, path_.c_str(), 0, STATX_INO, &status) == 0) {
    return Inode{status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
  }
  if (errno == ENOENT) return std::nullopt;
  throw DiskError(
      fmt::format("cannot examine {}: {}", path_.string(), std::generic_category().message(errno)));
}

void PathWatch::check() const {
  if (!holds()) fail_as_gone(path_);
}

void PacedCheck::run_if_due(bool names_have_changed) {
  // So it takes at most half a percent of its thread's time, unless it takes over 10 ms.
  constexpr int kRest = 200;
  constexpr Duration kLongestRest = 2s;
  const Instant began = os::now();
  if (began < due_ && !names_have_changed) return;
  check_();
  due_ = began + std::min<Duration>((os::now() - began) * kRest, kLongestRest);
}

DirectoryWatch::DirectoryWatch(Disk& disk, const Path& folder)
    : disk_(disk),
      folder_(folder),
      identity_path_(identity_file(folder)),
      state_path_(state_folder_of(folder)) {
  watch_identity();
}

// A running replica replaces its identity only to raise its pledge.
void DirectoryWatch::watch_identity() {
  const std::optional<Identity> found = read_identity(disk_, folder_);
  if (!found || found->pledged <= pledged_) fail_as_gone(identity_path_);
  pledged_ = found->pledged;
  identity_file_ = disk_.open(identity_path_);
  identity_ = PathWatch(identity_path_);
  // A copy over the directory keeps every inode, but frees this space.
  identity_file_->reserve();
  reserved_ = identity_file_->birth().has_reserve;
}

void DirectoryWatch::check() {
  const std::lock_guard lock(mutex_);
  if (!identity_.holds()) watch_identity();
  if (reserved_ && !identity_file_->birth().has_reserve) fail_as_gone(identity_path_);
  state_.check();
  // A listing takes longer than all the rest.
  std::error_code error;
  if (std::filesystem::exists(in_state_, error)) return;
  const std::filesystem::directory_iterator first(state_path_, error);
  if (error) return;  // Running out of descriptors is no reason to stop.
  if (first == end(first)) fail_as_gone(state_path_);
  in_state_ = first->path();
}

}  // namespace tessera::storage
