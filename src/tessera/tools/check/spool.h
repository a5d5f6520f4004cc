// Where a record waits to be checked: chunks of bytes filed under keys, in memory or on disk.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "tessera/base/bytes.h"

namespace tessera::check {

struct SpoolOptions {
  // Chunks past this go to disk, compressed.
  size_t memory_bytes = 2048 * kMiB;
  // Gets one nameless file, which goes with the process. Empty: the system's temporary folder.
  std::filesystem::path folder;
  // The most of a record that one thread sorts in memory, where it takes up to ten times as much.
  size_t sort_bytes = 16 * kMiB;
};

struct Chunk {
  static constexpr uint32_t kHere = UINT32_MAX;

  uint32_t origin = kHere;        // Or the rank of the process that sent it.
  std::optional<uint64_t> first;  // The least position of its calls, if they are ready to replay.
  Bytes bytes;                    // Empty while it is on disk.
  struct {
    uint64_t offset = 0;
    uint32_t stored_bytes = 0;
    uint32_t plain_bytes = 0;
  } on_disk;

  [[nodiscard]] size_t size() const { return bytes.size() + on_disk.plain_bytes; }
};

// Thread-safe. A thread of its own writes to disk, so that a slow disk holds up the load only
// once kMaxWaitingBytes are queued.
class Spool {
 public:
  static constexpr size_t kMaxWaitingBytes = 64 * kMiB;

  explicit Spool(SpoolOptions options = {});
  ~Spool();

  void add(uint64_t key, Chunk chunk);
  // Removes a key's chunks, but reads none. Throws std::system_error if the disk refused any of
  // the spool.
  std::vector<Chunk> take(uint64_t key);
  // The bytes of a chunk that was taken. The disk gets its room back. Throws std::system_error.
  [[nodiscard]] Bytes read(Chunk chunk) const;
  // The bytes under each key.
  [[nodiscard]] std::map<uint64_t, uint64_t> sizes();
  [[nodiscard]] const SpoolOptions& options() const { return options_; }

 private:
  struct Shelf {
    std::vector<Chunk> chunks;
    uint64_t bytes = 0;
    size_t waiting = 0;  // Chunks on their way to the disk.
  };

  void spill();
  int write_at(uint64_t offset, ByteView bytes);

  const SpoolOptions options_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<uint64_t, Shelf> shelves_;
  size_t memory_bytes_ = 0;
  std::deque<std::pair<uint64_t, Chunk>> waiting_;
  size_t waiting_bytes_ = 0;
  bool closing_ = false;
  int error_ = 0;
  std::atomic<int> file_ = -1;
  std::thread spiller_;
};

}  // namespace tessera::check
