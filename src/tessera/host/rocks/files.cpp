#include "tessera/host/rocks/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

namespace tessera::state {
namespace {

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
  return is_numbered(name, "", ".sst") || is_numbered(name, "", ".blob") ||
         is_numbered(name, "", kVolumeSuffix);
}

bool is_manifest(std::string_view name) { return is_numbered(name, "MANIFEST-", ""); }

bool takes_direct_writes(const std::filesystem::path& directory) {
  const int file = ::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0600);
  return file >= 0 && ::close(file) == 0;
}

OpenFile::OpenFile(std::filesystem::path path, int flags) : path_(std::move(path)) {
  const int opened = ::open(path_.c_str(), flags | O_CLOEXEC, 0600);
  if (opened < 0 && errno == ENOENT) throw Damaged(path_.string() + " is missing");
  checked(opened);
  descriptor_ = {opened, "open"};
}

size_t OpenFile::checked(ssize_t result) const {
  if (result >= 0) return result;
  const int error = errno;
  const std::string what = path_.string() + ": " + std::generic_category().message(error);
  if (error == EMFILE || error == ENFILE) throw OutOfDescriptors(what);
  throw DiskError(what);
}

void OpenFile::go_direct() const { ::fcntl(descriptor(), F_SETFL, O_DIRECT); }

uint64_t OpenFile::size() const { return checked(::lseek(descriptor(), 0, SEEK_END)); }

size_t OpenFile::read(uint64_t offset, std::span<uint8_t> into, size_t least) const {
  size_t done = 0;
  while (done < least) {
    done += checked(::pread(descriptor(), &into[done], into.size() - done, offset + done));
    // A direct read could not go on from within a block, even to learn of the file's end.
    if (done < least && offset + done >= size()) throw Damaged(path_.string() + " is too short");
  }
  return done;
}

void OpenFile::write(uint64_t offset, ByteView bytes) const {
  for (size_t done = 0; done < bytes.size();) {
    done += checked(::pwrite(descriptor(), &bytes[done], bytes.size() - done, offset + done));
  }
}

void OpenFile::sync() const { checked(::fsync(descriptor())); }

ByteView DirectReader::read(const std::filesystem::path& file, uint64_t offset, size_t size) {
  if (!file_ || file.native() != path_.native()) {
    begin_ = end_ = 0;
    file_.emplace(path_ = file, O_RDONLY).go_direct();
  }
  if (offset < begin_ || offset + size > end_) {
    end_ = begin_ = offset - offset % OpenFile::kBlockBytes;
    const size_t least = offset + size - begin_;
    const size_t wanted = round_up(std::max(least, ahead_bytes_), OpenFile::kBlockBytes);
    if (buffer_.size() < wanted) buffer_ = AlignedBuffer(wanted, OpenFile::kBlockBytes);
    end_ += file_->read(begin_, buffer_.span().first(wanted), least);
  }
  return buffer_.span().subspan(offset - begin_, size);
}

uint64_t size_of(const std::filesystem::path& file) { return OpenFile(file, O_RDONLY).size(); }

Bytes read_at(const std::filesystem::path& file, uint64_t offset, uint32_t size) {
  const OpenFile in(file, O_RDONLY);
  // Only hints. The kernel's own read-ahead can be many MiB, and the log's syncs wait behind it.
  ::posix_fadvise(in.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  ::posix_fadvise(in.descriptor(), offset, 2 * off_t{size}, POSIX_FADV_WILLNEED);
  Bytes bytes(size);
  in.read(offset, bytes, size);
  return bytes;
}

void write_at(const std::filesystem::path& file, uint64_t offset, ByteView bytes) {
  const OpenFile out(file, O_WRONLY | O_CREAT);
  out.write(offset, bytes);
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

void sync_path(const std::filesystem::path& path) { OpenFile(path, O_RDONLY).sync(); }

}  // namespace tessera::state
