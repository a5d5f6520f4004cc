#include "tessera/host/storage/real_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "tessera/base/aligned_buffer.h"
#include "tessera/host/os/descriptor.h"
#include "tessera/host/storage/file_watch.h"

namespace tessera::storage {
namespace {

namespace fs = std::filesystem;

// Well above what a file system adds to a small file of its own accord.
constexpr size_t kReserveBytes = 256 * kKiB;

[[noreturn]] void fail(const char* action, const Path& path, std::error_code error) {
  throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(), error.message()));
}

// Runs a system call until no signal interrupts it.
template <class Call>
auto checked(const char* action, const Path& path, Call call) {
  for (;;) {
    const auto result = call();
    if (result >= 0) return result;
    if (errno != EINTR) fail(action, path, {errno, std::generic_category()});
  }
}

os::Descriptor open_path(const Path& path, int flags) {
  return {checked("open", path, [&] { return ::open(path.c_str(), flags | O_CLOEXEC, 0600); }),
          "open"};
}

class RealLock final : public Lock {
 public:
  RealLock(os::Descriptor locked, Path path)
      : locked_(std::move(locked)), watch_(std::move(path)) {}
  void check() const override { watch_.check(); }

 private:
  os::Descriptor locked_;
  PathWatch watch_;
};

}  // namespace

class RealDisk::RealFile final : public File {
 public:
  RealFile(RealDisk& disk, Path path, int flags)
      : disk_(disk),
        path_(std::move(path)),
        fd_(open_path(path_, (disk.writes_ == Writes::kNone ? O_RDONLY : O_RDWR) | flags)) {
    // A file system without direct writes, such as tmpfs, refuses this. Syncs still do their job.
    ::fcntl(fd_.get(), F_SETFL, O_DIRECT);
  }

  size_t read(uint64_t offset, std::span<uint8_t> into) override {
    const uint64_t end = std::min(offset + into.size(), size());
    size_t done = 0;
    while (offset + done < end) {
      const ssize_t count = checked("read", path_, [&] {
        const size_t piece = std::min(into.size() - done, kBulkPieceBytes);
        return ::pread(fd_.get(), into.data() + done, piece, offset + done);
      });
      if (count == 0) break;
      done += count;
    }
    return done;
  }

  void write(uint64_t offset, ByteView bytes) override {
    if (disk_.full_) fail("write", path_, std::make_error_code(std::errc::no_space_on_device));
    if (disk_.writes_ == Writes::kDirect) return write_now(offset, bytes);
    if (held_count_ == held_.size()) held_.emplace_back();
    Held& held = held_[held_count_++];
    if (held.buffer.size() < bytes.size()) held.buffer = {2 * bytes.size(), disk_.block_bytes()};
    std::copy(bytes.begin(), bytes.end(), held.buffer.span().begin());
    held.offset = offset;
    held.size = bytes.size();
  }

  void sync() override {
    disk_.wait_out_sync_delay();
    for (const Held& held : std::span(held_).first(held_count_)) {
      write_now(held.offset, held.buffer.span().first(held.size));
    }
    held_count_ = 0;
    checked("sync", path_, [&] { return ::fdatasync(fd_.get()); });
    watch_.check();
    if (reserve_at_ && !has_reserve(examine(STATX_SIZE | STATX_BLOCKS))) fail_as_gone(path_);
  }

  uint64_t size() override {
    struct stat status {};
    checked("examine", path_, [&] { return ::fstat(fd_.get(), &status); });
    return status.st_size;
  }

  void reserve() override {
    const uint64_t end = size();
    // Blocks that are there already may be the file system's own guess, which XFS takes back later
    // unless somebody has asked. So it asks once, and not again: that gives the next sync more to
    // do.
    const Birth found = birth();
    if (disk_.is_first_to_reserve(found) || !found.has_reserve)
      ::fallocate(fd_.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(end), kReserveBytes);
    if (birth().has_reserve) reserve_at_ = end;
  }

  Birth birth() override {
    const struct statx status = examine(STATX_BASIC_STATS | STATX_BTIME);
    const statx_timestamp time =
        (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
    return {status.stx_ino, time.tv_sec * 1'000'000'000 + time.tv_nsec, has_reserve(status)};
  }

 private:
  struct Held {
    uint64_t offset = 0;
    size_t size = 0;
    AlignedBuffer buffer;
  };

  static bool has_reserve(const struct statx& status) {
    return status.stx_blocks * S_BLKSIZE >= status.stx_size + kReserveBytes / 2;
  }

  [[nodiscard]] struct statx examine(unsigned fields) const {
    struct statx status {};
    checked("examine", path_,
            [&] { return ::statx(fd_.get(), "", AT_EMPTY_PATH, fields, &status); });
    return status;
  }

  void write_now(uint64_t offset, ByteView bytes) {
    if (reserve_at_ && offset + bytes.size() > *reserve_at_)
      reserve_at_.reset();  // It uses that up.
    for (size_t done = 0; done < bytes.size();) {
      done += checked("write", path_, [&] {
        return ::pwrite(fd_.get(), bytes.data() + done, bytes.size() - done, offset + done);
      });
    }
  }

  RealDisk& disk_;
  Path path_;
  os::Descriptor fd_;
  PathWatch watch_{path_};
  std::optional<uint64_t> reserve_at_;
  std::vector<Held> held_;  // Those past held_count_ only keep their buffers for reuse.
  size_t held_count_ = 0;
};

void RealDisk::set_sync_delay(Duration delay) {
  const std::lock_guard lock(mutex_);
  sync_delay_ = delay;
  delay_changed_.notify_all();
}

bool RealDisk::is_first_to_reserve(const Birth& file) {
  const std::lock_guard lock(mutex_);
  return reserved_.emplace(file.inode, file.time_ns).second;
}

void RealDisk::wait_out_sync_delay() {
  using Clock = std::chrono::steady_clock;
  // Keeps the deadline from overflowing when a hung disk is given as Duration::max().
  constexpr Duration kLongestDelay = 24h * 365;
  const auto start = Clock::now();
  const auto deadline = [&] { return start + std::min(sync_delay_, kLongestDelay); };
  std::unique_lock lock(mutex_);
  while (Clock::now() < deadline()) delay_changed_.wait_until(lock, deadline());
}

std::unique_ptr<File> RealDisk::open(const Path& file) {
  return std::make_unique<RealFile>(*this, file, 0);
}

std::unique_ptr<File> RealDisk::create(const Path& file) {
  return std::make_unique<RealFile>(*this, file, O_CREAT | O_EXCL);
}

std::unique_ptr<Lock> RealDisk::lock(const Path& path) {
  std::error_code reported_by_open;
  // NFS locks only a file that is open for writing.
  os::Descriptor fd =
      open_path(path, fs::is_regular_file(path, reported_by_open) ? O_RDWR : O_RDONLY);
  if (::flock(fd.get(), LOCK_EX | LOCK_NB) == 0)
    return std::make_unique<RealLock>(std::move(fd), path);
  if (errno != EWOULDBLOCK) fail("lock", path, {errno, std::generic_category()});
  return nullptr;
}

bool RealDisk::exists(const Path& path) {
  std::error_code error;
  const bool found = fs::exists(path, error);
  if (error) fail("examine", path, error);
  return found;
}

std::optional<os::FileStamp> RealDisk::stamp(const Path& file) {
  try {
    return os::stamp_of(file);
  } catch (const fs::filesystem_error& error) {
    fail("examine", file, error.code());
  }
}

size_t RealDisk::count_links(const Path& file) {
  std::error_code error;
  const size_t links = fs::hard_link_count(file, error);
  if (error) fail("examine", file, error);
  return links;
}

std::vector<std::string> RealDisk::list(const Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator at(folder, error); !error && at != end(at); at.increment(error)) {
    names.push_back(at->path().filename());
  }
  if (error) fail("list", folder, error);
  std::sort(names.begin(), names.end());
  return names;
}

void RealDisk::make_folder(const Path& folder) {
  if (::mkdir(folder.c_str(), S_IRWXU) == 0 || errno == EEXIST) return;
  fail("create", folder, {errno, std::generic_category()});
}

void RealDisk::rename(const Path& from, const Path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  // An overlay renames no folder of an image's layer, though it does rename each file.
  if (std::error_code ignored;
      error == std::errc::cross_device_link && fs::is_directory(from, ignored)) {
    if (!exists(to)) make_folder(to);
    sync_folder(to.parent_path());
    for (const std::string& name : list(from)) rename(from / name, to / name);
    sync_folder(to);
    fs::remove(from, error);
  }
  if (error) fail("rename", from, error);
}

void RealDisk::remove(const Path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (error) fail("remove", path, error);
}

void RealDisk::sync_folder(const Path& folder) {
  const os::Descriptor fd = open_path(folder, O_RDONLY | O_DIRECTORY);
  checked("sync", folder, [&] { return ::fsync(fd.get()); });
}

}  // namespace tessera::storage
