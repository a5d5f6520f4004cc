#include "tessera/rocks/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "tessera/os/descriptor.h"
#include "tessera/store/error.h"

namespace tessera::store {
namespace {

class OpenFile {
 public:
  OpenFile(const std::filesystem::path& path, int flags) : path_(path) {
    const int opened = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
    if (opened < 0 && errno == ENOENT) throw Damaged(path_.string() + " is missing");
    checked(opened);
    descriptor_ = {opened, "open"};
  }

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }

  // Passes on the result of a system call that did not fail.
  size_t checked(ssize_t result) const {
    if (result >= 0) return result;
    const std::string reason = std::generic_category().message(errno);
    throw DiskError(path_.string() + ": " + reason);
  }

 private:
  std::filesystem::path path_;
  os::Descriptor descriptor_;
};

bool is_numbered(std::string_view name, std::string_view before, std::string_view after) {
  constexpr size_t kMaxDigits = 20;
  const size_t fixed = before.size() + after.size();
  return name.size() > fixed && name.size() <= fixed + kMaxDigits && name.starts_with(before) &&
         name.ends_with(after) &&
         name.substr(before.size(), name.size() - fixed).find_first_not_of("0123456789") ==
             std::string_view::npos;
}

}  // namespace

bool is_data_file(std::string_view name) {
  return is_numbered(name, "", ".sst") || is_numbered(name, "", ".blob");
}

bool is_manifest(std::string_view name) { return is_numbered(name, "MANIFEST-", ""); }

bool takes_direct_writes(const std::filesystem::path& directory) {
  const int file = ::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600);
  return file >= 0 && ::close(file) == 0;
}

uint64_t size_of(const std::filesystem::path& file) {
  const OpenFile in(file, O_RDONLY);
  return in.checked(::lseek(in.descriptor(), 0, SEEK_END));
}

void read_into(const std::filesystem::path& file, uint64_t offset, std::span<uint8_t> into) {
  const OpenFile in(file, O_RDONLY);
  // Only hints. The kernel's own read-ahead can be many MiB, and the log's syncs wait behind it.
  ::posix_fadvise(in.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  ::posix_fadvise(in.descriptor(), offset, 2 * into.size(), POSIX_FADV_WILLNEED);
  for (size_t done = 0; done < into.size();) {
    const size_t got =
        in.checked(::pread(in.descriptor(), &into[done], into.size() - done, offset + done));
    if (got == 0) throw Damaged(file.string() + " is too short");
    done += got;
  }
}

Bytes read_at(const std::filesystem::path& file, uint64_t offset, uint32_t size) {
  Bytes bytes(size);
  read_into(file, offset, bytes);
  return bytes;
}

void write_at(const std::filesystem::path& file, uint64_t offset, ByteView bytes) {
  const OpenFile out(file, O_WRONLY | O_CREAT);
  for (size_t done = 0; done < bytes.size();) {
    done +=
        out.checked(::pwrite(out.descriptor(), &bytes[done], bytes.size() - done, offset + done));
  }
  // Only a hint. The sync before the install reports any failure.
  ::sync_file_range(out.descriptor(), offset, bytes.size(), SYNC_FILE_RANGE_WRITE);
}

void keep_private(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  const auto shut = [](const fs::path& path) {
    std::error_code not_the_owner;  // Who has then chosen to share it with this user.
    fs::permissions(path, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove,
                    not_the_owner);
  };
  shut(directory);
  for (const auto& entry : fs::recursive_directory_iterator(directory)) shut(entry.path());
}

void sync_path(const std::filesystem::path& path) {
  const OpenFile file(path, O_RDONLY);
  file.checked(::fsync(file.descriptor()));
}

}  // namespace tessera::store
