#include "tessera/host/rocks/pacer.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "tessera/host/os/clock.h"

namespace tessera::state {

// The log fills while a checkpoint is written. So that takes a third of the time since the last one
// began, and if one follows another at once the rate triples. After a lull the next may come soon.
void Pacer::plan(uint64_t bytes, Instant now) {
  const std::lock_guard lock(mutex_);
  const Duration gap = std::clamp<Duration>(now - std::exchange(planned_, now), 1ms, 3s);
  bytes_per_s_ = std::max<int64_t>(kLeastBytesPerS, Duration(1s) * 3 * bytes / gap);
}

Instant Pacer::admit(size_t bytes, rocksdb::Env::IOPriority priority, Instant now) {
  const auto time_of = [rate = bytes_per_s_.load()](int64_t size) {
    return Duration(1s) * size / rate;
  };
  const std::lock_guard lock(mutex_);
  Instant& free_from = free_from_[priority == rocksdb::Env::IO_LOW ? 1 : 0];
  // A pause earns one piece, so small writes need no sleep each.
  return free_from = std::max(free_from, now - time_of(kPieceBytes)) + time_of(bytes);
}

void Pacer::Request(int64_t bytes, rocksdb::Env::IOPriority priority) {
  const Instant now = os::now();
  std::this_thread::sleep_for(admit(bytes, priority, now) - now);
}

}  // namespace tessera::state
