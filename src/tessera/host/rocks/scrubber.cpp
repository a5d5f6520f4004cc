#include "tessera/host/rocks/scrubber.h"

#include <set>

namespace tessera::state {
namespace {

constexpr Duration kTimeBetweenPasses = 24h;
// A few percent of a disk, and 100 GB in an hour.
constexpr uint64_t kScrubbedBytesPerS = 32 * kMiB;
// A step ends with the file that takes it past this.
constexpr uint64_t kScrubStepBytes = 16 * kMiB;

// Takes the files that it reads out of `left`, and returns their size. With none left it starts
// over.
uint64_t scrub_some(const FrozenFiles& frozen, std::set<std::string>& left) {
  if (left.empty()) {
    for (const FrozenFiles::File& file : frozen.files()) left.insert(file.name);
  }
  DirectReader direct(kReadPieceBytes);
  uint64_t bytes = 0;
  for (const FrozenFiles::File& file : frozen.files()) {
    if (!left.contains(file.name)) continue;
    frozen.verify(file, &direct);
    left.erase(file.name);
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
    failure_.guard([&] { damage_.guard_against<Damaged>([&] { pass(stop); }); });
  }
}

void Scrubber::pass(const std::stop_token& stop) {
  std::set<std::string> left;
  while (!stop.stop_requested()) {
    uint64_t bytes = kScrubStepBytes;
    try {
      const std::unique_ptr<const FrozenFiles> frozen = newest_();
      if (!frozen) return;
      bytes = scrub_some(*frozen, left);
      if (left.empty()) return;
    } catch (const OutOfDescriptors&) {  // The next step tries again.
    }
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, bytes * Duration(1s) / kScrubbedBytesPerS, [] { return false; });
  }
}

}  // namespace tessera::state
