#pragma once

#include <rocksdb/rate_limiter.h>

#include <array>
#include <atomic>
#include <mutex>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"

namespace tessera::state {

// Spreads the state's writes over time, since the log's syncs wait behind them.
// RocksDB's own limiter fails an assertion if its rate falls during a write. Thread-safe.
class Pacer final : public rocksdb::RateLimiter {
 public:
  // Smaller ones cost a full disk some of its rate, and shorten no wait.
  static constexpr size_t kPieceBytes = kMiB;

  // Sets the rate for a checkpoint that begins, and for compactions until the next.
  void plan(uint64_t bytes, Instant now);
  // When a piece may be written. Compactions, which have low priority, queue by themselves.
  [[nodiscard]] Instant admit(size_t bytes, rocksdb::Env::IOPriority priority, Instant now);

  // Waits for that.
  void Request(int64_t bytes, rocksdb::Env::IOPriority priority) override;
  using RateLimiter::Request;
  void SetBytesPerSecond(int64_t bytes_per_s) override { bytes_per_s_ = bytes_per_s; }
  [[nodiscard]] int64_t GetBytesPerSecond() const override { return bytes_per_s_; }
  [[nodiscard]] int64_t GetSingleBurstBytes() const override { return kPieceBytes; }
  // Nothing reads these two.
  [[nodiscard]] int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*of*/) const override {
    return 0;
  }
  [[nodiscard]] int64_t GetTotalRequests(rocksdb::Env::IOPriority /*of*/) const override {
    return 0;
  }

 private:
  // A piece every 8 ms, so that a small checkpoint is not drawn out.
  static constexpr int64_t kLeastBytesPerS = 128 * kMiB;

  std::atomic<int64_t> bytes_per_s_ = kLeastBytesPerS;
  std::mutex mutex_;
  Instant planned_;
  std::array<Instant, 2> free_from_{};
};

}  // namespace tessera::state
