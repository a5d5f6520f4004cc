#include "tessera/peers/crowding.h"

#include <algorithm>
#include <utility>

#include "tessera/base/hooks.h"

namespace tessera::peers {
namespace {

// A period is crowded if even its quickest status was this much later than on an empty path.
constexpr Duration kPeriod = 10ms;
constexpr Duration kStandingQueue = 4ms;
// The share settles where one period in eleven is crowded.
constexpr int kRisePermille = 50;
constexpr int kFallPermille = 5;
constexpr int kLastingPermille = 200;
constexpr int kMostPermille = 900;
// Between two statuses that have a window of repairs between them.
constexpr Duration kLongestGap = 150ms;
// Clocks drift, so an empty path's figure is forgotten after two of these.
constexpr Duration kEpoch = 5s;
// No clock is this far out, and the arithmetic stays in range.
constexpr UnixMs kLatestClock = UnixMs{1} << 52;

}  // namespace

void Crowding::hear(ReplicaId from, UnixMs sent, Duration its_queue) {
  if (context_.now >= epoch_ends_) {
    for (Path& path : paths_) path.least_us = std::exchange(path.newer_us, INT64_MAX);
    epoch_ends_ = context_.now + kEpoch;
  }
  const int64_t difference_us = context_.now.time_since_epoch().count() -
                                static_cast<int64_t>(std::min(sent, kLatestClock)) * 1000;
  Path& path = paths_[from];
  if (sent < path.last_sent) path = {};  // Its clock was set back.
  path.last_sent = sent;
  path.newer_us = std::min(path.newer_us, difference_us);
  path.least_us = std::min(path.least_us, difference_us);
  path.heard = context_.now;
  path.its_queue = its_queue;
  path.queue = Duration(difference_us - path.least_us);
  shortest_queue_ = std::min(shortest_queue_, path.queue);
  drained_ = std::max(drained_, path.drained());
  if (context_.now >= period_ends_) end_period();
}

void Crowding::take_delay_as_given() {
  TESSERA_MARK("delay is no queue");
  for (Path& path : paths_) path.least_us = path.newer_us = INT64_MAX;
  shortest_queue_ = Duration::max();
  relief_permille_ = 0;
  flood_ = {};
}

void Crowding::end_period() {
  // A quiet period may hold only the status of a peer whose own link is slow.
  flood_.measure(std::min(shortest_queue_, context_.now - drained_), context_.now);
  if (flood_.outlasts_any_queue(context_.now)) return take_delay_as_given();
  const bool crowded = std::exchange(shortest_queue_, Duration::max()) > kStandingQueue;
  if (crowded) TESSERA_MARK("replica is crowded");
  relief_permille_ =
      std::clamp(relief_permille_ + (crowded ? kRisePermille : -kFallPermille), 0, kMostPermille);
  // The queue is gone then only because clients are kept out.
  if (flood_.on(context_.now - kOpeningTime)) relief_permille_ = kMostPermille;
  period_ends_ = context_.now + kPeriod;
}

Duration Crowding::own_queue() const {
  return std::max<Duration>(context_.now - drained_ - context_.settings.heartbeat, 0us);
}

uint16_t Crowding::own_queue_ms() const {
  return static_cast<uint16_t>(std::min<int64_t>(own_queue() / 1ms, UINT16_MAX));
}

bool Crowding::may_queue(ReplicaId from, Instant due) const {
  const Path& path = paths_[from];
  // A peer that falls silent with no queue behind it has more likely died, and is not waited for.
  const bool backed_up = path.queue > kStandingQueue && context_.now < path.heard + kLongestGap;
  return backed_up ? path.drained() < due : may_queue(due);
}

ReplicaSet Crowding::trailing() const {
  ReplicaSet trailing = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const Instant answered = paths_[id].drained() - queue_into(id);
    if (answered + 2 * context_.settings.heartbeat < drained_) trailing |= only(id);
  }
  return trailing;
}

bool Crowding::lasting() const { return relief_permille_ >= kLastingPermille; }

bool Crowding::asks_for_relief() const {
  return lately() && static_cast<int>(context_.random() % 1000) < relief_permille_;
}

}  // namespace tessera::peers
