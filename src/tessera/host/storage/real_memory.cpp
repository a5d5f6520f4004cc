#include "tessera/host/storage/real_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "tessera/host/os/descriptor.h"
#include "tessera/host/os/generation.h"
#include "tessera/host/storage/mark.h"

namespace tessera::storage {
namespace {

// More than a record takes.
constexpr size_t kRoomBytes = 256;
// Each takes a page of memory, and nothing tells that its cluster has been deleted.
constexpr size_t kMostFiles = 4096;

class RealMemory final : public Memory {
 public:
  RealMemory(os::Descriptor file, Path path) : file_(std::move(file)), path_(std::move(path)) {}

  Bytes read() override {
    Bytes bytes(kRoomBytes);
    const ssize_t size = pread(file_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) fail();
    bytes.resize(size);
    return bytes;
  }

  void write(ByteView bytes) override {
    if (pwrite(file_.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) fail();
  }

 private:
  [[noreturn]] void fail() const {
    throw DiskError(fmt::format("{}: {}", path_.string(), std::generic_category().message(errno)));
  }

  os::Descriptor file_;
  Path path_;
};

// Anyone could have taken the name first.
os::Descriptor open_private_folder(const Path& path) {
  mkdir(path.c_str(), S_IRWXU);
  os::Descriptor folder(open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC), "its folder");
  struct stat status {};
  if (fstat(folder.get(), &status) != 0 || status.st_uid != geteuid() ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw std::runtime_error("another user can change its folder");
  }
  struct statfs system {};
  if (fstatfs(folder.get(), &system) != 0 || static_cast<uint32_t>(system.f_type) != TMPFS_MAGIC) {
    throw std::runtime_error("its folder is not on a tmpfs");
  }
  return folder;
}

// Those that have gone unwritten for longest go first, unless a process holds them. The worst that
// this can do to a replica is what a reboot does.
void remove_surplus(const Path& folder) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  std::vector<std::pair<fs::file_time_type, Path>> files;
  for (fs::directory_iterator at(folder, ignored); at != end(at); at.increment(ignored)) {
    files.emplace_back(at->last_write_time(ignored), at->path());
  }
  if (files.size() <= kMostFiles) return;
  std::ranges::sort(files, std::greater());
  for (const auto& [written, path] : std::span(files).subspan(kMostFiles)) {
    const int fd = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) continue;
    const os::Descriptor file(fd, "open");
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) fs::remove(path, ignored);
  }
}

Path file_in_generation(const Owner& owner, uint64_t generation) {
  return mark_file(fmt::format("/dev/shm/tessera-{}", geteuid()), owner)
      .replace_extension(generation == 0 ? "proof" : fmt::format("{}.proof", generation));
}

std::vector<Path> files_of_all_generations(const Owner& owner) {
  const Path plain = file_in_generation(owner, 0);
  const std::string prefix = plain.stem().string() + '.';
  std::vector<Path> files;
  if (!std::filesystem::exists(plain.parent_path())) return files;
  for (const auto& entry : std::filesystem::directory_iterator(plain.parent_path())) {
    if (entry.path().filename().string().starts_with(prefix)) files.push_back(entry.path());
  }
  return files;
}

// A run that kept its record under one name has left the other to prove an old disk, and nothing
// says which ran last.
void remove_if_several(const Owner& owner) {
  const std::vector<Path> files = files_of_all_generations(owner);
  const auto is_current = [current = memory_file(owner)](const Path& file) {
    std::error_code missing;
    return file == current || std::filesystem::equivalent(file, current, missing);
  };
  if (std::ranges::all_of(files, is_current)) return;
  for (const Path& file : files) std::filesystem::remove(file);
}

}  // namespace

Path memory_file(const Owner& owner) { return file_in_generation(owner, os::machine_generation()); }

std::shared_ptr<Memory> open_memory(const Owner& owner) {
  const Path path = memory_file(owner);
  try {
    const os::Descriptor folder = open_private_folder(path.parent_path());
    remove_if_several(owner);
    os::Descriptor file(openat(folder.get(), path.filename().c_str(),
                               O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR),
                        "open");
    flock(file.get(), LOCK_SH | LOCK_NB);
    // A run that cannot see the generation must keep this same record up.
    if (const Path plain = file_in_generation(owner, 0); !std::filesystem::exists(plain)) {
      std::filesystem::create_hard_link(path, plain);
    }
    remove_surplus(path.parent_path());
    // So that no write can find the place full. Any other failure leaves that to the first write.
    if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kRoomBytes) != 0 && errno == ENOSPC) {
      throw std::runtime_error("there is no room");
    }
    return std::make_shared<RealMemory>(std::move(file), path);
  } catch (const std::runtime_error& error) {
    throw Refusal(fmt::format("cannot keep {}: {}", path.string(), error.what()));
  }
}

}  // namespace tessera::storage
