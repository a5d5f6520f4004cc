#include "tessera/host/config/text_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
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

void replace_text(const std::filesystem::path& file, std::string_view text) {
  const std::filesystem::path target = std::filesystem::weakly_canonical(file);
  struct stat old {};
  const bool exists = stat(target.c_str(), &old) == 0;
  if (!exists && errno != ENOENT) fail("replace", file);
  // A new file would part it from its other names.
  if (old.st_nlink > 1) return write_whole(open_to_write(target, 0, 0), file, text);

  const std::filesystem::path draft = fmt::format("{}.new-{}", target.string(), gettid());
  unlink(draft.c_str());
  const File handle = open_to_write(draft, O_CREAT | O_EXCL, 0644);
  const absl::Cleanup remove_draft = [&] { unlink(draft.c_str()); };
  if (exists && (fchown(fileno(handle.get()), old.st_uid, old.st_gid) != 0 ||
                 fchmod(fileno(handle.get()), old.st_mode & ALLPERMS) != 0)) {
    fail("keep the owner and mode of", file);
  }
  write_whole(handle, draft, text);
  if (std::rename(draft.c_str(), target.c_str()) != 0) fail("replace", file);
  sync_folder_of(target);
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
