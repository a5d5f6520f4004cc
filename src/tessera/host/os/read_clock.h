#pragma once

#include <atomic>

#include "tessera/host/os/clock.h"

namespace tessera::os {

// Times one thread's reads of the disk. Any thread may look at it.
class ReadClock {
 public:
  // Lasts for one read. It does nothing on a thread that has no clock.
  class Read {
   public:
    Read() {
      if (own_ != nullptr) own_->since_ = now();
    }
    Read(const Read&) = delete;
    ~Read() {
      if (own_ != nullptr)
        own_->ended_ = own_->ended_.load() + (now() - own_->since_.exchange(kNever));
    }
  };

  // The clock must outlive the thread's reads.
  void time_this_thread() { own_ = this; }
  // With the read under way. One that is just ending may be left out.
  [[nodiscard]] Duration total() const {
    const Duration ended = ended_;
    const Instant time = now();
    return ended + (time - std::min(since_.load(), time));
  }

 private:
  static inline thread_local ReadClock* own_ = nullptr;

  std::atomic<Duration> ended_{};
  std::atomic<Instant> since_ = kNever;
};

}  // namespace tessera::os
