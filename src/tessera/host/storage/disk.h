// The little that storage needs from a file system.
#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>

#include "tessera/base/bytes.h"
#include "tessera/host/os/file_stamps.h"

namespace tessera::storage {

using Path = std::filesystem::path;

// Bulk work at start goes to the disk in pieces of this size. Every sync on that disk, other
// replicas' too, waits behind the piece that is under way.
constexpr size_t kBulkPieceBytes = kMiB;

// The disk failed or is full. Nothing is known about unsynced writes, so the replica must stop.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] inline void fail_as_gone(const Path& path) {
  throw DiskError(path.string() + " was deleted or replaced while in use");
}

// The operator must put something right. Starting again will not help.
class Refusal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// What tells a file from a copy of it. A part that the file system does not keep is zero.
struct Birth {
  uint64_t inode = 0;
  int64_t time_ns = 0;
  bool has_reserve = false;  // See File::reserve.
  bool operator==(const Birth&) const = default;
};

// Offsets, sizes and addresses are multiples of the disk's block. One thread at a time.
class File {
 public:
  virtual ~File() = default;

  // Returns how many bytes there were. Writes show for certain only once they are synced.
  virtual size_t read(uint64_t offset, std::span<uint8_t> into) = 0;
  // Until the next sync, a power cut may keep any part of it.
  virtual void write(uint64_t offset, ByteView bytes) = 0;
  virtual void sync() = 0;
  [[nodiscard]] virtual uint64_t size() = 0;
  // Sets some space aside past the end, if the file system can. Writes inside the file leave it,
  // but a program that copies over the file truncates it, and so gives itself away. That also fails
  // the next sync.
  virtual void reserve() = 0;
  [[nodiscard]] virtual Birth birth() = 0;
};

// Held until it is destroyed, or the process ends.
class Lock {
 public:
  virtual ~Lock() = default;
  // Throws DiskError if the path no longer leads to what was locked.
  virtual void check() const {}
};

// Every call may block, and throws DiskError. A change of names is atomic, and durable once its
// folders are synced.
class Disk {
 public:
  virtual ~Disk() = default;

  // A power of two. A write never harms a block that it does not touch.
  [[nodiscard]] virtual size_t block_bytes() const = 0;

  // The file must exist.
  virtual std::unique_ptr<File> open(const Path& file) = 0;
  // The file must not exist.
  virtual std::unique_ptr<File> create(const Path& file) = 0;
  // For a folder or a file. Null if someone else holds it.
  virtual std::unique_ptr<Lock> lock(const Path& path) = 0;

  virtual bool exists(const Path& path) = 0;
  // Empty if there is no such file.
  virtual std::optional<os::FileStamp> stamp(const Path& file) = 0;
  // How many names the file has, which must exist.
  virtual size_t count_links(const Path& file) = 0;
  // Names, sorted.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  // The parent must exist, and the folder may. Only its owner can enter a new one.
  virtual void make_folder(const Path& folder) = 0;
  // Replaces a file at `to`. On an overlay a folder may go file by file: call again if cut short.
  virtual void rename(const Path& from, const Path& to) = 0;
  // A file, a folder with all that is in it, or nothing.
  virtual void remove(const Path& path) = 0;
  virtual void sync_folder(const Path& folder) = 0;
};

}  // namespace tessera::storage
