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
// If no status follows.
constexpr Duration kWordLasts = 1s;

}  // namespace

void Flood::measure(Duration queue, Instant now) {
  tolerated_ = std::min(tolerated_, queue);
  if (on(now) && now - 2 * queue > began_ + kReactionTime) tolerated_ = queue;
  const Duration excess = queue - tolerated_;
  // One late period is also what a pause of this process leaves, so it takes two.
  const Duration before = std::exchange(last_excess_, excess);
  const bool grows_fast = 3 * (excess - before) > 2 * (now - std::exchange(measured_, now));
  if (excess <= kShortQueue) {
    until_ = std::min(until_, now);
  } else if (on(now) || std::min(before, excess) > kLongQueue ||
             (grows_fast && before > kShortQueue / 2)) {
    TESSERA_MARK("replica is flooded");
    if (!on(now)) began_ = now;
    until_ = now + kWordLasts;
  }
}

}  // namespace tessera::peers
