#include "tessera/replication/peers/paths.h"

#include "tessera/base/hooks.h"

namespace tessera::peers {

bool Paths::PeriodLeast::add(Duration sample, Instant now) {
  least_ = std::min(least_, sample);
  if (now < ends_) return false;
  last_ = std::exchange(least_, Duration::max());
  ends_ = now + kPeriod;
  return true;
}

// Clocks that run apart add to the delay of one direction, but not to the round trip.
void Paths::Path::discount_drift(Duration trip) {
  if (queue < kStanding / 4) empty_trip = trip - queue;
  empty_trip = std::min(empty_trip, trip);
  // Below this the round trip's own noise would hide a real queue.
  if (queue >= kStanding) queue = std::min(queue, trip - empty_trip);
}

void Paths::hear(ReplicaId from, bool new_run, const wire::Status& status,
                 std::optional<Duration> round_trip) {
  const Instant now = context_.now;
  Path& path = paths_[from];
  if (new_run) path.least_delay = {};
  const Duration delay = now.time_since_epoch() - Duration(status.sent_us % (uint64_t{1} << 60));
  // A queue that takes long to drain must not become the empty path's delay.
  if (!flooded() || delay < path.least_delay.get()) path.least_delay.add(delay, now);
  path.heard = now;
  path.queue = delay - path.least_delay.get();
  if (round_trip) path.discount_drift(*round_trip);
  path.its_queue = status.queue_ms * 1ms;
  if (round_trip) {
    // No empty path is slower than this was. A pause at either end must have passed for distance.
    if (path.distance.mean() > 2 * *round_trip + kShortQueue) path.round_trip = path.distance = {};
    path.round_trip.add(*round_trip);
    path.distance.add(std::max(*round_trip - path.queue - path.its_queue, 1us));
  }
  drained_ = std::max(drained_, path.drained());
  average_delay();
  // A quiet period may hold only the status of a peer whose own link is slow.
  if (link_wait_.add(now - drained_, now)) end_period(link_wait_.last(now));
}

// Each status stands for the time since the last. One long pause counts as a short one does.
void Paths::average_delay() {
  const Duration since = context_.now - std::exchange(last_heard_, context_.now);
  const double weight = 0.1 * std::min(since, kPeriod) / kPeriod;
  mean_delay_ += (std::min(link_queue(), 2 * kPeriod) - mean_delay_) * weight;
}

void Paths::end_period(Duration queue) {
  measure_flood(queue);
  // Whether turning clients away has not shortened the delay, so that the path must be longer.
  const bool outlasts = flooded() && context_.now - 2 * queue > flood_.began + kReaction &&
                        context_.now > flood_.fell + kReaction;
  if (outlasts) {
    TESSERA_MARK("delay is no queue");
    for (Path& path : paths_) path.least_delay = {};
    link_wait_ = {};
    backed_up_ = {};
    flood_ = {};
    return;
  }
  if (queue > kStanding) TESSERA_MARK("replica is crowded");
  // It is forgotten ten times more slowly than it builds up.
  backed_up_ += queue > kStanding ? kPeriod : -kPeriod / 10;
  backed_up_ = flooded() ? kLongQueue : std::clamp<Duration>(backed_up_, 0us, kLongQueue);
}

void Paths::measure_flood(Duration queue) {
  const Instant now = context_.now;
  // One late period is also what a pause of this process leaves, so it takes two.
  const Duration before = std::exchange(last_queue_, queue);
  const bool grows_fast = 3 * (queue - before) > 2 * (now - std::exchange(measured_, now));
  if (!flooded() || queue > flood_.longest) flood_.longest = flood_.least = queue;
  if (queue + kPeriod < flood_.least) {
    flood_.least = queue;
    flood_.fell = now;
  }
  if (queue <= kShortQueue) {
    flood_.until = std::min(flood_.until, now);
  } else if (flooded() || std::min(before, queue) > kLongQueue ||
             (grows_fast && before > kShortQueue / 2)) {
    TESSERA_MARK("replica is flooded");
    if (!flooded()) flood_.began = now;
    flood_.until = now + 1s;  // If no status follows.
  }
}

Duration Paths::mean_queue_from(ReplicaSet replicas) const {
  const ReplicaSet peers = replicas & context_.others();
  Duration mean{};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(peers, id)) mean += queue_from(id) / std::popcount(peers);
  }
  return mean;
}

Duration Paths::own_queue() const {
  return std::max<Duration>(context_.now - drained_ - context_.settings.heartbeat, 0us);
}

bool Paths::may_queue(ReplicaId from, Instant due) const {
  const Path& path = paths_[from];
  // A peer that falls silent with no queue behind it has more likely died, and is not waited for.
  const bool backed_up = path.queue > kStanding && context_.now < path.heard + kLongQueue;
  return backed_up ? path.drained() < due : may_queue(due);
}

ReplicaSet Paths::prompt_among(ReplicaSet peers) const {
  const auto wait = [this](ReplicaId id) {
    const Path& path = paths_[id];
    return path.distance.mean() + path.its_queue + (drained_ - path.drained());
  };
  Duration least = Duration::max();
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(peers, id)) least = std::min(least, wait(id));
  }
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(peers, id) && wait(id) > least + least / 2 + 2 * context_.settings.heartbeat) {
      peers &= ~only(id);
    }
  }
  return peers;
}

}  // namespace tessera::peers
