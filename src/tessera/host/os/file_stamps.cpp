#include "tessera/host/os/file_stamps.h"

#include <sys/stat.h>

#include <ctime>
#include <utility>

namespace tessera::os {
namespace {

int64_t nanoseconds(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

}  // namespace

std::optional<FileStamp> stamp_of(const std::filesystem::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) == 0) {
    return FileStamp{status.st_ino, static_cast<uint64_t>(status.st_size),
                     nanoseconds(status.st_mtim)};
  }
  const std::error_code error(errno, std::generic_category());
  if (error == std::errc::no_such_file_or_directory) return std::nullopt;
  throw std::filesystem::filesystem_error("cannot examine", file, error);
}

std::optional<FileStamp> FileStamps::stamp_if_it_holds(const std::string& name) const {
  const std::optional<FileStamp> now = stamp_of(folder_ / name);
  const auto noted = noted_.find(name);
  if (!now || noted == noted_.end()) return now;
  const auto& [stamp, grows] = noted->second;
  return now->inode == stamp.inode && (grows || now->size == stamp.size) ? now : std::nullopt;
}

void FileStamps::note(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto stamp = stamp_if_it_holds(name)) noted_[name] = {*stamp};
}

void FileStamps::let_grow(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto stamp = stamp_if_it_holds(name)) noted_[name] = {*stamp, true};
}

void FileStamps::release(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (stamp_if_it_holds(name)) noted_.erase(name);
}

void FileStamps::forget(const std::string& name) {
  const std::lock_guard lock(mutex_);
  noted_.erase(name);
}

bool FileStamps::holds(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return stamp_if_it_holds(name).has_value();
}

// Changes within one tick of the kernel's clock get the same time. So a time shows that nothing has
// followed only once its tick is over.
bool FolderWatch::has_changed() {
  const std::lock_guard lock(mutex_);
  timespec tick{};
  clock_gettime(CLOCK_REALTIME_COARSE, &tick);
  struct stat status {};
  if (stat(folder_.c_str(), &status) != 0) return true;
  const int64_t changed = nanoseconds(status.st_ctim);
  const bool over = changed != nanoseconds(tick);
  return std::exchange(changed_ns_, over ? std::optional(changed) : std::nullopt) != changed;
}

}  // namespace tessera::os
