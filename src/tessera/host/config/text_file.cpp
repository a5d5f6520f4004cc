#include "tessera/host/config/text_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <memory>
#include <system_error>

#include "tessera/base/bytes.h"
#include "tessera/host/config/error.h"

namespace tessera::config {
namespace {

constexpr size_t kMaxTextBytes = kMiB;

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

[[noreturn]] void fail(std::string_view action, const std::filesystem::path& file) {
  const std::string cause = std::generic_category().message(errno);
  throw Error(fmt::format("cannot {} {}: {}", action, file.string(), cause));
}

void sync_folder_of(const std::filesystem::path& file) {
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  const File handle(std::fopen(folder.c_str(), "re"), std::fclose);
  if (!handle || fsync(fileno(handle.get())) != 0) fail("sync", folder);
}

File open_to_write(const std::filesystem::path& file, int flags, mode_t mode) {
  const int fd = open(file.c_str(), O_WRONLY | O_CLOEXEC | flags, mode);
  if (fd < 0) fail((flags & O_CREAT) != 0 ? "create" : "write", file);
  return {fdopen(fd, "w"), std::fclose};
}

void write_whole(const File& handle, const std::filesystem::path& file, std::string_view text) {
  if (!handle || std::fwrite(text.data(), 1, text.size(), handle.get()) != text.size() ||
      std::fflush(handle.get()) != 0 || ftruncate(fileno(handle.get()), std::ssize(text)) != 0 ||
      fsync(fileno(handle.get())) != 0) {
    fail("write", file);
  }
}

// Who may read a file, beyond its mode, is in its extended attributes.
void copy_attributes(const std::filesystem::path& from, int to) {
  // The folder may have given it a list that the old file lacks.
  fremovexattr(to, "system.posix_acl_access");
  std::string names(XATTR_LIST_MAX, '\0');
  const ssize_t listed = listxattr(from.c_str(), names.data(), names.size());
  if (listed < 0 && errno != ENOTSUP) fail("read the attributes of", from);
  names.resize(std::max<ssize_t>(listed, 0));
  std::string value(XATTR_SIZE_MAX, '\0');
  for (const char* name = names.c_str(); *name != '\0'; name += std::strlen(name) + 1) {
    const ssize_t size = getxattr(from.c_str(), name, value.data(), value.size());
    // Only a privileged user can set a security label, and the policy gives a new file its own.
    if ((size < 0 || fsetxattr(to, name, value.data(), size, 0) != 0) &&
        !std::string_view(name).starts_with("security.")) {
      fail("keep the attributes of", from);
    }
  }
}

// Does all that may be refused before it has the new text.
class Replacement {
 public:
  explicit Replacement(const std::filesystem::path& file)
      : file_(file), target_(std::filesystem::weakly_canonical(file)) {
    struct statx old {};
    const bool exists = statx(AT_FDCWD, target_.c_str(), 0, STATX_BASIC_STATS, &old) == 0;
    if (!exists && errno != ENOENT) fail("replace", file);
    // A new file would part it from its other names, and cannot take the place of a mount.
    if (old.stx_nlink > 1 || (old.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      handle_ = open_to_write(target_, 0, 0);
      return;
    }
    draft_.path = fmt::format("{}.new-{}", target_.string(), gettid());
    unlink(draft_.path.c_str());
    handle_ = open_to_write(draft_.path, O_CREAT | O_EXCL, 0644);
    if (!exists) return;
    const int fd = fileno(handle_.get());
    copy_attributes(target_, fd);
    if (fchown(fd, old.stx_uid, old.stx_gid) != 0 || fchmod(fd, old.stx_mode & ALLPERMS) != 0)
      fail("keep the owner and mode of", file);
  }

  void finish(std::string_view text) const {
    write_whole(handle_, file_, text);
    if (draft_.path.empty()) return;
    if (std::rename(draft_.path.c_str(), target_.c_str()) != 0) fail("replace", file_);
    sync_folder_of(target_);
  }

 private:
  struct Draft {
    ~Draft() { unlink(path.c_str()); }
    std::filesystem::path path;  // Empty if the file is written in place.
  };

  std::filesystem::path file_;
  std::filesystem::path target_;
  Draft draft_;
  File handle_{nullptr, std::fclose};
};

}  // namespace

std::string read_text(const std::filesystem::path& file) {
  const File handle(std::fopen(file.c_str(), "re"), std::fclose);
  if (!handle) fail("read", file);
  std::string text(kMaxTextBytes + 1, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), handle.get()));
  if (std::ferror(handle.get()) != 0) fail("read", file);
  if (text.size() > kMaxTextBytes) throw Error(file.string() + " is larger than 1 MiB");
  return text;
}

void check_is_private(const std::filesystem::path& file) {
  using std::filesystem::perms;
  if ((std::filesystem::status(file).permissions() & perms::others_all) != perms::none) {
    throw Error(fmt::format("{0} is open to all users; run: chmod 600 {0}", file.string()));
  }
}

std::string read_secret_text(const std::filesystem::path& file) {
  std::string text = read_text(file);
  check_is_private(file);
  return text;
}

void create_text(const std::filesystem::path& file, std::string_view text, mode_t mode) {
  write_whole(open_to_write(file, O_CREAT | O_EXCL, mode), file, text);
  sync_folder_of(file);
}

void check_replaceable(const std::filesystem::path& file) { const Replacement tried(file); }

void replace_text(const std::filesystem::path& file, std::string_view text) {
  Replacement(file).finish(text);
}

std::string to_hex(std::span<const uint8_t> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

bool from_hex(std::string_view text, std::span<uint8_t> bytes) {
  if (text.size() != 2 * bytes.size() || !std::ranges::all_of(text, absl::ascii_isxdigit))
    return false;
  std::ranges::copy(absl::HexStringToBytes(std::string(text)), bytes.begin());
  return true;
}

}  // namespace tessera::config
