// Where a record waits to be checked: chunks of bytes filed under keys, in memory or on disk.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "tessera/base/bytes.h"

namespace tessera::check {

struct SpoolOptions {
  // Chunks past this go to disk.
  size_t memory_bytes = 2048 * kMiB;
  // Gets one nameless file, which goes with the process. Empty: the system's temporary folder.
  std::filesystem::path folder;
};

struct Chunk {
  static constexpr uint32_t kHere = UINT32_MAX;

  uint32_t origin = kHere;  // Or the rank of the process that sent it.
  Bytes bytes;
};

// Thread-safe. A thread of its own writes to disk, so that a slow disk holds up the load only
// once kMaxWaitingBytes are queued.
class Spool {
 public:
  static constexpr size_t kMaxWaitingBytes = 256 * kMiB;

  explicit Spool(SpoolOptions options = {});
  ~Spool();

  void add(uint64_t key, Chunk chunk);
  // Removes a key's chunks. Throws std::system_error if the disk lost any of the spool.
  std::vector<Chunk> take(uint64_t key);
  // The bytes under each key.
  [[nodiscard]] std::map<uint64_t, uint64_t> sizes();
  [[nodiscard]] const SpoolOptions& options() const { return options_; }

 private:
  struct Extent {
    uint32_t origin = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  struct Shelf {
    std::vector<Chunk> in_memory;
    std::vector<Extent> on_disk;
    uint64_t bytes = 0;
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
  int file_ = -1;
  std::thread spiller_;
};

}  // namespace tessera::check
