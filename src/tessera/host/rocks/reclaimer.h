#pragma once

#include <rocksdb/db.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <random>
#include <thread>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"
#include "tessera/host/rocks/first_failure.h"

namespace tessera::state {

// Shredded values wait as long as their files take at this rate, so that a stream of erasures costs
// the disk no more than it.
constexpr uint64_t kShreddingBytesPerS = 2 * kMiB;
constexpr Duration kLongestShreddingWait = 1h;

// Rewrites the live data in the background, to be rid of what was erased: when that takes much
// space, and within a bounded time if it was shredded. RocksDB would drop it only once a compaction
// happened to reach the oldest files, which on an idle replica is never.
class Reclaimer {
 public:
  // How many bytes the disk has free.
  using Room = std::function<uint64_t()>;

  // It does no more once a rewrite has failed.
  Reclaimer(rocksdb::DB& db, FirstFailure& failure);
  Reclaimer(rocksdb::DB& db, FirstFailure& failure, Room room)
      : db_(db), failure_(failure), room_(std::move(room)) {}
  // Abandons a rewrite that is under way.
  ~Reclaimer();

  // One thread at a time calls these.
  void before_erase(const rocksdb::Range& range);
  void after_commit();
  // The files hold values that writes up to now have shredded.
  void note_shredded();
  [[nodiscard]] bool holds_shredded();
  // Does not wait for its turn. No view may be older than the last shredding.
  void rewrite_now();

 private:
  struct Shredded {
    Instant since;
    rocksdb::SequenceNumber first = 0;
    rocksdb::SequenceNumber last = 0;
  };

  [[nodiscard]] uint64_t property(const std::string& name) const;
  [[nodiscard]] uint64_t stored_bytes() const;
  // What is erased after this, some view can still read.
  [[nodiscard]] rocksdb::SequenceNumber unpinned() const;
  [[nodiscard]] bool has_too_many_files() const;
  [[nodiscard]] bool rewrite_due() const;
  void run();
  rocksdb::Status rewrite(std::unique_lock<std::mutex>& lock, uint64_t least_room);

  rocksdb::DB& db_;
  FirstFailure& failure_;
  Room room_;
  // Views pin what this commit erases, and may still pin what the last one did.
  uint64_t pinned_bytes_ = 0;
  uint64_t unpinning_bytes_ = 0;

  std::mutex mutex_;  // For the rest.
  std::condition_variable changed_;
  uint64_t dead_bytes_ = 0;  // An estimate.
  bool committed_ = false;   // Since the thread last looked.
  std::optional<Shredded> shredded_;
  std::minstd_rand random_{std::random_device()()};
  double patience_ = 0.8;
  bool stopped_ = false;
  std::thread thread_{[this] { failure_.guard([this] { run(); }); }};
};

}  // namespace tessera::state
