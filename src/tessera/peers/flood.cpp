#include "tessera/peers/flood.h"

#include <algorithm>
#include <utility>

#include "tessera/base/hooks.h"

namespace tessera::peers {
namespace {

// A flood is a queue of the first of these that grows fast, or one of the second. Clients' windows
// and the choice of keepers deal with lesser ones.
constexpr Duration kShortQueue = 40ms;
constexpr Duration kLongQueue = 150ms;
// By then every client has heard, and has stopped.
constexpr Duration kReactionTime = 150ms;
// A queue that drains gets shorter by more than the first of these in the second.
constexpr Duration kLeastFall = 10ms;
constexpr Duration kSteadyTime = 150ms;
// If no status follows.
constexpr Duration kWordLasts = 1s;

}  // namespace

void Flood::measure(Duration queue, Instant now) {
  // One late period is also what a pause of this process leaves, so it takes two.
  const Duration before = std::exchange(last_queue_, queue);
  const bool grows_fast = 3 * (queue - before) > 2 * (now - std::exchange(measured_, now));
  if (!on(now) || queue > longest_queue_) longest_queue_ = least_queue_ = queue;
  if (queue + kLeastFall < least_queue_) {
    least_queue_ = queue;
    fell_ = now;
  }
  if (queue <= kShortQueue || (queue <= kLongQueue && outlasts_any_queue(now))) {
    until_ = std::min(until_, now);
  } else if (on(now) || std::min(before, queue) > kLongQueue ||
             (grows_fast && before > kShortQueue / 2)) {
    TESSERA_MARK("replica is flooded");
    if (!on(now)) began_ = now;
    until_ = now + kWordLasts;
  }
}

bool Flood::outlasts_any_queue(Instant now) const {
  return on(now) && now - 2 * last_queue_ > began_ + kReactionTime && now > fell_ + kSteadyTime;
}

}  // namespace tessera::peers
