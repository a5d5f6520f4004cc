#include "tessera/channel/baseline.h"

#include <algorithm>
#include <utility>

namespace tessera::channel {
namespace {

constexpr Duration kEpoch = 30s;
// The allowance carries a client through a lesser delay.
constexpr Duration kLongDelay = 100ms;
// By then the other clients have slowed down too, and any queue would have gone.
constexpr Duration kStuckTime = 1s;

}  // namespace

void Baseline::on_answer(Duration wait, Instant now) {
  if (now >= epoch_ends_) {
    least_ = std::exchange(next_least_, Duration::max());
    epoch_ends_ = now + kEpoch;
  }
  if (wait < kLongDelay) spread_ = {};
  least_ = std::min(least_, wait);
  next_least_ = std::min(next_least_, wait);
}

Duration Baseline::queueing(Duration wait) const {
  // A wider spread was more likely the end of a queue.
  return wait - least_ - std::min(spread_, least_);
}

bool Baseline::review(Duration wait, bool starved, Instant now) {
  if (!starved || queueing(wait) < kLongDelay) {
    stuck_since_ = kNever;
    return false;
  }
  if (stuck_since_ == kNever) {
    stuck_since_ = now;
    stuck_least_ = stuck_most_ = wait;
  }
  stuck_least_ = std::min(stuck_least_, wait);
  stuck_most_ = std::max(stuck_most_, wait);
  if (now - stuck_since_ <= std::max(kStuckTime, 3 * stuck_least_)) return false;
  least_ = next_least_ = stuck_least_;
  spread_ = stuck_most_ - stuck_least_;
  stuck_since_ = kNever;
  return true;
}

}  // namespace tessera::channel
