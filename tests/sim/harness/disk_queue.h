#pragma once

#include <algorithm>
#include <utility>

#include "tessera/base/time.h"

namespace tessera::sim {

// A disk that takes only so many bytes a second, from the log and from checkpoints, in the order in
// which they ask. A checkpoint writes again all that was logged, as when every request buys.
class DiskQueue {
 public:
  // A test may change the rate at any time. At 0, writes take no time.
  explicit DiskQueue(const uint64_t& bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  // These two return how long the writer waits.
  Duration write(Instant now, uint64_t bytes) {
    if (bytes_per_s_ == 0) return 0us;
    free_from_ = std::max(free_from_, now) + Duration(1'000'000 * bytes / bytes_per_s_);
    return free_from_ - now;
  }
  Duration log(Instant now, uint64_t bytes) {
    if (bytes_per_s_ > 0) unsaved_ += bytes;
    return write(now, bytes);
  }
  // What the checkpoint that begins now has to write.
  uint64_t take_unsaved() { return std::exchange(unsaved_, 0); }

 private:
  const uint64_t& bytes_per_s_;
  Instant free_from_;
  uint64_t unsaved_ = 0;
};

}  // namespace tessera::sim
