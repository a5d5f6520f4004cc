// Plain file work around RocksDB's directories. Failures throw Error.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>

#include "tessera/base/aligned_buffer.h"
#include "tessera/host/os/descriptor.h"
#include "tessera/tickets/state/error.h"

namespace tessera::state {

// Whether this is the name of a table, a blob file or a volume, or of a manifest.
bool is_data_file(std::string_view name);
bool is_manifest(std::string_view name);
constexpr std::string_view kVolumeSuffix = ".vol";

// False on a tmpfs before Linux 6.6, for one.
bool takes_direct_writes(const std::filesystem::path& directory);

// Says nothing of the disk, and may pass.
class OutOfDescriptors : public DiskError {
 public:
  using DiskError::DiskError;
};

class OpenFile {
 public:
  // What the places and sizes of direct reads and writes are multiples of.
  static constexpr size_t kBlockBytes = 4 * kKiB;

  OpenFile(std::filesystem::path path, int flags);
  // From here on it bypasses the page cache, if the file system allows.
  void go_direct() const;

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  [[nodiscard]] uint64_t size() const;
  // Returns how many bytes there were, and throws Damaged if that is under `least`.
  size_t read(uint64_t offset, std::span<uint8_t> into, size_t least) const;
  void write(uint64_t offset, ByteView bytes) const;
  void sync() const;

 private:
  // Passes on the result of a system call that did not fail.
  size_t checked(ssize_t result) const;

  std::filesystem::path path_;
  os::Descriptor descriptor_;
};

// Reads past the page cache, whose fresh pages cost far more processor time than the read itself.
class DirectReader {
 public:
  // A read of the disk takes at least `ahead_bytes`, and later calls are served from those.
  explicit DirectReader(size_t ahead_bytes = 0) : ahead_bytes_(ahead_bytes) {}

  // The bytes last until the next call.
  ByteView read(const std::filesystem::path& file, uint64_t offset, size_t size);

 private:
  size_t ahead_bytes_;
  std::filesystem::path path_;
  std::optional<OpenFile> file_;
  AlignedBuffer buffer_;
  uint64_t begin_ = 0;  // What the buffer holds.
  uint64_t end_ = 0;
};

// For reading whole files. Every sync on the disk waits behind the piece that is under way.
constexpr size_t kReadPieceBytes = kMiB;

template <class Work>
auto reporting_disk_errors(Work work) {
  try {
    return work();
  } catch (const std::filesystem::filesystem_error& error) {
    throw DiskError(error.what());
  }
}

inline bool all_zero(ByteView bytes) { return std::ranges::count(bytes, 0) == std::ssize(bytes); }

uint64_t size_of(const std::filesystem::path& file);
// Goes through the page cache, and starts to fetch as many bytes again, for the next call.
Bytes read_at(const std::filesystem::path& file, uint64_t offset, uint32_t size);
// Creates the file if need be, and starts writing the bytes to the disk without waiting.
void write_at(const std::filesystem::path& file, uint64_t offset, ByteView bytes);
// Shuts everyone but the owner out of the folder, and of all that is in it.
void keep_private(const std::filesystem::path& directory);
// For a file or a directory.
void sync_path(const std::filesystem::path& path);

}  // namespace tessera::state
