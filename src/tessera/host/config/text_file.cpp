#include "tessera/host/config/text_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <unistd.h>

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

std::string read_secret_text(const std::filesystem::path& file) {
  using std::filesystem::perms;
  std::string text = read_text(file);
  if ((std::filesystem::status(file).permissions() & perms::others_all) != perms::none) {
    throw Error(fmt::format("{0} is open to all users; run: chmod 600 {0}", file.string()));
  }
  return text;
}

void create_text(const std::filesystem::path& file, std::string_view text, mode_t mode) {
  const int fd = open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (fd < 0) fail("create", file);
  const File handle(fdopen(fd, "w"), std::fclose);
  if (!handle || std::fwrite(text.data(), 1, text.size(), handle.get()) != text.size() ||
      std::fflush(handle.get()) != 0 || fsync(fd) != 0) {
    fail("write", file);
  }
  sync_folder_of(file);
}

void replace_text(const std::filesystem::path& file, std::string_view text) {
  const std::filesystem::path draft = file.string() + ".new";
  unlink(draft.c_str());
  create_text(draft, text, 0644);
  if (std::rename(draft.c_str(), file.c_str()) != 0) fail("replace", file);
  sync_folder_of(file);
}

std::string to_hex(std::span<const uint8_t> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

bool from_hex(std::string_view text, std::span<uint8_t> bytes) {
  size_t size = 0;
  return OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size, std::string(text).c_str(),
                               '\0') == 1 &&
         size == bytes.size();
}

}  // namespace tessera::config
