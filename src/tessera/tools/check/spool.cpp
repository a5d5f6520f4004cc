#include "tessera/tools/check/spool.h"

#include <fcntl.h>
#include <unistd.h>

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
  shelves_[key].bytes += size;
  if (memory_bytes_ + size <= options_.memory_bytes) {
    memory_bytes_ += size;
    shelves_[key].in_memory.push_back(std::move(chunk));
    return;
  }
  changed_.wait(lock, [this] { return waiting_bytes_ < kMaxWaitingBytes; });
  waiting_bytes_ += size;
  waiting_.emplace_back(key, std::move(chunk));
  changed_.notify_all();
}

std::vector<Chunk> Spool::take(uint64_t key) {
  std::unique_lock lock(mutex_);
  const auto is_mine = [key](const auto& waiting) { return waiting.first == key; };
  changed_.wait(lock, [&] { return std::ranges::none_of(waiting_, is_mine); });
  if (error_ != 0) throw std::system_error(error_, std::generic_category(), "saving the record");
  auto node = shelves_.extract(key);
  if (node.empty()) return {};
  std::vector<Chunk> chunks = std::move(node.mapped().in_memory);
  for (const Chunk& chunk : chunks) memory_bytes_ -= chunk.bytes.size();
  lock.unlock();

  for (const Extent& extent : node.mapped().on_disk) {
    Bytes bytes(extent.size);
    const ssize_t got =
        ::pread(file_, bytes.data(), bytes.size(), static_cast<off_t>(extent.offset));
    if (got != static_cast<ssize_t>(bytes.size())) {
      throw std::system_error(got < 0 ? errno : EIO, std::generic_category(), "reading the record");
    }
    chunks.push_back({extent.origin, std::move(bytes)});
  }
  return chunks;
}

std::map<uint64_t, uint64_t> Spool::sizes() {
  const std::lock_guard lock(mutex_);
  std::map<uint64_t, uint64_t> sizes;
  for (const auto& [key, shelf] : shelves_) sizes.emplace(key, shelf.bytes);
  return sizes;
}

void Spool::spill() {
  uint64_t end = 0;
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return closing_ || !waiting_.empty(); });
    if (closing_) return;
    // Adding to a deque leaves references to its items valid.
    const auto& [key, chunk] = waiting_.front();
    lock.unlock();
    const int error = write_at(end, chunk.bytes);
    lock.lock();
    if (error != 0) error_ = error;
    shelves_[key].on_disk.push_back({chunk.origin, end, chunk.bytes.size()});
    end += chunk.bytes.size();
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
