// Ways to notice that another program has changed files, without reading them.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

namespace tessera::os {

// Changes when a file is replaced or written to, but not when it gets another link or owner.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t written_ns = 0;
  bool operator==(const FileStamp&) const = default;
};

// Empty if there is no such file. Throws std::filesystem::filesystem_error if it cannot tell.
std::optional<FileStamp> stamp_of(const std::filesystem::path& file);

// The inodes and sizes of a folder's files, as their owner left them. It leaves other bytes in the
// same place to the owner's checksums, like any damage. Any thread may call it.
class FileStamps {
 public:
  explicit FileStamps(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // The owner has finished its work on it. None of these calls hides what another program has done.
  void note(const std::string& name);
  // The owner is about to write to it.
  void let_grow(const std::string& name);
  // The owner is about to replace it.
  void release(const std::string& name);
  // The owner has deleted it.
  void forget(const std::string& name);
  // Whether it is there, and as it was noted, if it was.
  [[nodiscard]] bool holds(const std::string& name) const;

 private:
  struct Noted {
    FileStamp stamp;
    bool grows = false;
  };
  [[nodiscard]] std::optional<FileStamp> stamp_if_it_holds(const std::string& name) const;

  std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::map<std::string, Noted> noted_;
};

// Any thread may call it.
class FolderWatch {
 public:
  explicit FolderWatch(std::filesystem::path folder) : folder_(std::move(folder)) {}
  // Whether a name in it may have come or gone since the last call. It takes one system call.
  [[nodiscard]] bool has_changed();

 private:
  std::filesystem::path folder_;
  std::mutex mutex_;
  std::optional<int64_t> changed_ns_;
};

}  // namespace tessera::os
