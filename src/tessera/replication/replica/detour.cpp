#include "tessera/replication/replica/detour.h"

#include "tessera/base/hooks.h"
#include "tessera/replication/peers/paths.h"

namespace tessera::replica {
namespace {

// A path changes in one step, which all have seen within this. A queue builds up.
constexpr Duration kStep = 25ms;
// A true queue may seem level for this long, as it turns from growing to falling.
constexpr Duration kTurn = 25ms;
// The rate of a light load swings too much to show anything in less.
constexpr Duration kShortestTrial = 100ms;
// A wait for a processor adds to the delay for a moment.
constexpr Duration kLongestSpike = 50ms;
// Replicas forget a path's old length one by one, so the delay comes and goes for a while.
constexpr Duration kForgottenIn = 500ms;
constexpr Duration kLongestTrial = 1s;
constexpr Duration kOverloadLasts = 250ms;

}  // namespace

bool Detour::review(Duration delay, ReplicaSet alive, double bytes_per_s, Instant now) {
  const Duration elapsed = std::min(now - std::exchange(reviewed_, now), kForgottenIn);
  length_ -= std::max(length_ - delay, 0us) * elapsed.count() / kForgottenIn.count();
  // Another quorum has other paths, which is a step too.
  const bool other_paths = std::exchange(alive_, alive) != alive;
  if ((other_paths || delay <= length_ + harmless_ / 2) && shed_ < now - kOverloadLasts)
    clear_ = now;
  // A longer one is a flood, which each replica puts to a test of its own.
  if (delay <= length_ + harmless_ || delay > peers::Paths::kLongQueue) {
    trial_ = {};
  } else if (std::chrono::abs(delay - trial_.level) > std::min(trial_.level / 4, harmless_)) {
    if (now < clear_ + kStep) {
      trial_ = {now, delay, now};
    } else if (now > trial_.last_level + kLongestSpike) {
      trial_ = {};
    } else if (delay < trial_.level) {
      // It began in a spike, or else it is a queue that drains.
      trial_ = 3 * delay > 2 * trial_.level && !trial_.lowered
                   ? Trial{trial_.began, delay, now, true}
                   : Trial{};
    }
  } else {
    trial_.last_level = now;
    trial_.most_bytes_per_s = std::max(trial_.most_bytes_per_s, bytes_per_s);
    if (now >= trial_.began + kShortestTrial && 3 * bytes_per_s < 2 * trial_.most_bytes_per_s) {
      TESSERA_MARK("level delay is no queue");
      length_ = delay;
      return true;
    }
  }
  return false;
}

Duration Detour::on_trial(Instant now) const {
  if (trial_.began >= trial_.last_level - kTurn) return 0us;
  return std::min(now - trial_.began + 2 * trial_.level, kLongestTrial);
}

}  // namespace tessera::replica
