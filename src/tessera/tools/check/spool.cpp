#include "tessera/tools/check/spool.h"

#include <fcntl.h>
#include <unistd.h>
#include <zstd.h>

#include <algorithm>
#include <cstdlib>
#include <system_error>

namespace tessera::check {

Spool::Spool(SpoolOptions options) : options_(std::move(options)), spiller_([this] { spill(); }) {}

Spool::~Spool() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_all();
  spiller_.join();
  if (file_ >= 0) ::close(file_);
}

void Spool::add(uint64_t key, Chunk chunk) {
  const size_t size = chunk.bytes.size();
  if (size == 0) return;
  std::unique_lock lock(mutex_);
  Shelf& shelf = shelves_[key];
  shelf.bytes += size;
  if (memory_bytes_ + size <= options_.memory_bytes) {
    memory_bytes_ += size;
    shelf.chunks.push_back(std::move(chunk));
    return;
  }
  ++shelf.waiting;
  changed_.wait(lock, [this] { return waiting_bytes_ < kMaxWaitingBytes; });
  waiting_bytes_ += size;
  waiting_.emplace_back(key, std::move(chunk));
  changed_.notify_all();
}

std::vector<Chunk> Spool::take(uint64_t key) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return shelves_[key].waiting == 0; });
  if (error_ != 0) throw std::system_error(error_, std::generic_category(), "saving the record");
  std::vector<Chunk> chunks = std::move(shelves_.extract(key).mapped().chunks);
  for (const Chunk& chunk : chunks) memory_bytes_ -= chunk.bytes.size();
  return chunks;
}

Bytes Spool::read(Chunk chunk) const {
  if (!chunk.bytes.empty()) return std::move(chunk.bytes);
  const auto offset = static_cast<off_t>(chunk.on_disk.offset);
  Bytes stored(chunk.on_disk.stored_bytes);
  Bytes plain(chunk.on_disk.plain_bytes);
  const ssize_t got = ::pread(file_, stored.data(), stored.size(), offset);
  if (got < 0 || ZSTD_decompress(plain.data(), plain.size(), stored.data(), got) != plain.size()) {
    throw std::system_error(got < 0 ? errno : EIO, std::generic_category(), "reading the record");
  }
  // If the file system cannot, the room stays taken until the end.
  ::fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, got);
  return plain;
}

std::map<uint64_t, uint64_t> Spool::sizes() {
  const std::lock_guard lock(mutex_);
  std::map<uint64_t, uint64_t> sizes;
  for (const auto& [key, shelf] : shelves_) sizes.emplace(key, shelf.bytes);
  return sizes;
}

void Spool::spill() {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_checksumFlag, 1);
  Bytes stored;
  uint64_t end = 0;
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return closing_ || !waiting_.empty(); });
    if (closing_) return;
    // Adding to a deque leaves references to its items valid.
    const auto& [key, chunk] = waiting_.front();
    lock.unlock();
    const ByteView plain = chunk.bytes;
    stored.resize(ZSTD_compressBound(plain.size()));
    const size_t size =
        ZSTD_compress2(zstd.get(), stored.data(), stored.size(), plain.data(), plain.size());
    const int error =
        ZSTD_isError(size) != 0 ? ENOMEM : write_at(end, ByteView(stored).first(size));
    lock.lock();
    if (error != 0) error_ = error;
    Shelf& shelf = shelves_[key];
    shelf.chunks.push_back(
        {.origin = chunk.origin,
         .first = chunk.first,
         .on_disk = {end, static_cast<uint32_t>(size), static_cast<uint32_t>(plain.size())}});
    --shelf.waiting;
    end += size;
    waiting_bytes_ -= chunk.bytes.size();
    waiting_.pop_front();
    changed_.notify_all();
  }
}

// Returns an errno value, or 0.
int Spool::write_at(uint64_t offset, ByteView bytes) {
  if (file_ < 0) {
    std::error_code error;
    const auto folder =
        options_.folder.empty() ? std::filesystem::temp_directory_path(error) : options_.folder;
    if (error) return error.value();
    std::string name = folder / "tessera-record-XXXXXX";
    file_ = ::mkostemp(name.data(), O_CLOEXEC);
    if (file_ < 0 || ::unlink(name.c_str()) != 0) return errno;
  }
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(file_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (written < 0) return errno;
    bytes = bytes.subspan(written);
    offset += written;
  }
  return 0;
}

}  // namespace tessera::check
