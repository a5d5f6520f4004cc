#include "tessera/host/rocks/scrubber.h"

#include <set>

namespace tessera::state {
namespace {

constexpr Duration kTimeBetweenPasses = 24h;
// A few percent of a disk, and 100 GB in an hour.
constexpr uint64_t kScrubbedBytesPerS = 32 * kMiB;
// A step ends with the file that takes it past this.
constexpr uint64_t kScrubStepBytes = 16 * kMiB;

// Takes the files that it reads out of `left`, and returns their size.
uint64_t scrub_some(const FrozenFiles& frozen, std::set<std::string>& left) {
  DirectReader direct(kReadPieceBytes);
  uint64_t bytes = 0;
  for (const FrozenFiles::File& file : frozen.files()) {
    if (left.erase(file.name) == 0) continue;
    frozen.verify(file, &direct);
    if ((bytes += file.size) >= kScrubStepBytes) return bytes;
  }
  left.clear();  // The others have been deleted.
  return bytes;
}

}  // namespace

void Scrubber::begin_after(Duration wait) {
  const std::lock_guard lock(mutex_);
  asked_ = wait;
  changed_.notify_all();
}

void Scrubber::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "scrub");
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const Duration wait = std::exchange(asked_, {}).value_or(kTimeBetweenPasses);
    if (changed_.wait_for(lock, stop, wait, [this] { return asked_.has_value(); })) continue;
    lock.unlock();
    if (!stop.stop_requested()) damage_.guard([&] { pass(stop); });
  }
}

void Scrubber::pass(const std::stop_token& stop) {
  std::set<std::string> left;
  for (const auto frozen = newest_(); const auto& file : frozen->files()) left.insert(file.name);
  while (!left.empty() && !stop.stop_requested()) {
    const uint64_t bytes = scrub_some(*newest_(), left);
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, bytes * Duration(1s) / kScrubbedBytesPerS, [] { return false; });
  }
}

}  // namespace tessera::state
