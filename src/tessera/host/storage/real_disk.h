#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>

#include "tessera/base/time.h"
#include "tessera/host/storage/disk.h"

namespace tessera::storage {

// Linux files, written directly, past the page cache. Any thread may call it. It must outlive its
// files.
class RealDisk final : public Disk {
 public:
  enum class Writes : uint8_t {
    kDirect,
    kHeldUntilSync,  // For fault tests: killing the process loses unsynced writes.
    kNone,           // Files are opened for reading, so the disk may be read-only.
  };

  explicit RealDisk(Writes writes = Writes::kDirect) : writes_(writes) {}

  // For fault tests. Every sync of a file first waits this long, and a change reaches syncs that
  // are already waiting. Set it back to zero before stopping a log on a hung disk.
  void set_sync_delay(Duration delay);
  // For fault tests. Every write fails as on a full disk.
  void set_full(bool full) { full_ = full; }

  [[nodiscard]] size_t block_bytes() const override { return 4 * kKiB; }
  std::unique_ptr<File> open(const Path& file) override;
  std::unique_ptr<File> create(const Path& file) override;
  std::unique_ptr<Lock> lock(const Path& path) override;
  bool exists(const Path& path) override;
  std::optional<os::FileStamp> stamp(const Path& file) override;
  size_t count_links(const Path& file) override;
  std::vector<std::string> list(const Path& folder) override;
  void make_folder(const Path& folder) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  void sync_folder(const Path& folder) override;

 private:
  class RealFile;

  bool is_first_to_reserve(const Birth& file);
  void wait_out_sync_delay();

  const Writes writes_;
  std::atomic<bool> full_ = false;
  std::mutex mutex_;
  std::condition_variable delay_changed_;
  Duration sync_delay_{};
  std::set<std::pair<uint64_t, int64_t>> reserved_;  // The births of files with a reserve.
};

}  // namespace tessera::storage
