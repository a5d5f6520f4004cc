#include "tessera/replication/pace/lags.h"

#include <cmath>

#include "tessera/base/hooks.h"

namespace tessera::pace {
namespace {

// Even the worst keeps a little, which shows when it has recovered.
constexpr double kLeastWeight = 0.02;
// Every request waits for the leader, so it keeps less than an equal follower.
constexpr double kLeadersPart = 0.8;
// A weight falls in the first of these times and rises in the second, so that a replica which has
// had relief does not soon run into its limit again.
constexpr Duration kFallsIn = 200ms;
constexpr Duration kRisesIn = 800ms;
// The part of a call's wait that no choice of keepers changes.
constexpr Duration kLeastWait = 2ms;

Duration delay_of(const wire::Status& status) {
  return status.delay_us ? Duration(*status.delay_us) : Duration(status.intake_wait_us);
}

Duration strain_of(const wire::Status& status) { return Duration(status.strain_us); }

}  // namespace

Lags::Lags(const peers::Context& context, const peers::Roster& roster)
    : context_(context), roster_(roster) {
  // What the last leader had learned.
  const wire::Shares& shares = roster.grant().grant.shares;
  const double most = *std::ranges::max_element(shares);
  for (ReplicaId id = 0; id < context.size(); ++id) {
    weights_[id] = most == 0 ? 1 : std::max(shares[id] / most, kLeastWeight);
  }
}

void Lags::watch() {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    longest_lag_[id] = std::max(longest_lag_[id], roster_.lag(id));
  }
}

ReplicaSet Lags::stalled_lately() const {
  ReplicaSet lately = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (context_.now < suspect_until_[id]) lately |= only(id);
  }
  return lately;
}

ReplicaId Lags::soundest(ReplicaSet among) const {
  ReplicaId best = kNoReplica;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(among, id) && (best == kNoReplica || weights_[id] > weights_[best])) best = id;
  }
  return best;
}

// A weight goes by the inverse square of the wait. Only their ratios count, so replicas that are
// all slow keep even shares. The mean is geometric, so that one long sync counts for little.
void Lags::review_weights(ReplicaSet able, bool full) {
  const Duration elapsed =
      std::min(context_.now - std::exchange(reviewed_, context_.now), context_.settings.heartbeat);
  std::array<Duration, kMaxReplicas> waits{};
  Duration least = 1h;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& status = roster_[id].status;
    const Duration lag = std::exchange(longest_lag_[id], {});
    if (lag > kTarget) TESSERA_MARK("keeper is late");
    // In a full group, queues of up to the target come and go at every replica.
    waits[id] = kLeastWait + (full ? kTarget : 0us) + lag + strain_of(status) + delay_of(status);
    if (contains(able, id)) least = std::min(least, waits[id]);
  }
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    double& weight = weights_[id];
    const double goal = std::pow(1.0 * least / waits[id], 2);
    weight *= std::pow(goal / weight, weight_of(elapsed, goal < weight ? kFallsIn : kRisesIn));
    if (!contains(able, id)) weight = 0;
  }
  const double most = *std::max_element(weights_.begin(), weights_.begin() + context_.size());
  for (double& weight : weights_) weight = most > 0 ? std::max(weight / most, kLeastWeight) : 1;
}

wire::Shares Lags::share_out(ReplicaSet able, double copies, double scale) const {
  wire::Shares shares{};
  const auto enough_at = [&](double times) {
    size_t total = 0;
    for (ReplicaId id = 0; id < context_.size(); ++id) {
      const double weight = weights_[id] * (id == context_.id ? kLeadersPart : 1);
      const double share = contains(able, id) ? std::min(weight * times, 1.0) : 0;
      total += shares[id] = static_cast<uint8_t>(share * wire::kWholeShare);
    }
    return total >= copies * wire::kWholeShare;
  };
  if (enough_at(scale)) return shares;
  double low = 0;
  double high = 2 / kLeastWeight;
  for (int step = 0; step < 16; ++step) {
    const double middle = (low + high) / 2;
    (enough_at(middle) ? high : low) = middle;
  }
  enough_at(high);
  return shares;
}

void Lags::review(double bytes_per_s, double room, wire::Grant& grant) {
  const Duration usual = at_quorum(context_, roster_, delay_of).value_or(1h);
  // Spares cannot hide stops that are short beside a sync, and slow syncs may mean a full disk.
  const Duration harmless =
      std::max(kJitter, at_quorum(context_, roster_, strain_of).value_or(1h) / 3);
  ReplicaSet able = grant.open & ~roster_.failing();
  ReplicaSet steady = 0;
  Duration worst = worst_stops_ - worst_stops_ * kPeriod.count() / Duration(kMemory / 2).count();
  stalling_ = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& status = roster_[id].status;
    if (status.catching_up || status.draining) able &= ~only(id);
    if (delay_of(status) > 2 * usual + kJitter) {
      stalling_ |= only(id);
      suspect_until_[id] = context_.now + kMemory / 2;
    }
    if (!contains(able, id)) continue;
    // The part of a delay that stands is a queue or a longer path.
    const Duration stops = delay_of(status) - Duration(status.intake_wait_us);
    worst = std::max(worst, stops);
    if (stops <= 2 * harmless) steady |= only(id);
  }
  worst_stops_ = worst;
  review_weights(able, grant.sheds());

  const Settings& settings = context_.settings;
  const bool has_keepers = context_.membership.is_quorum(able);
  // With too few steady replicas to choose from, two answers hide the stop of either sender.
  grant.second_replier = room > 0.5 && has_keepers && !context_.membership.is_quorum(steady);
  grant.shares = {};
  if (settings.copies == Copies::kAll || settings.spread == Spread::kLeader || !has_keepers) return;
  double copies = context_.membership.quorum();
  double scale = 0;
  if (settings.copies == Copies::kAuto) {
    // A reply waits for a majority of copies, so one more hides a keeper that stops.
    copies += std::clamp(1.0 * worst / harmless - 1, 0.0, 1.0) * std::clamp(3 * room - 1, 0.0, 1.0);
    scale = settings.thin_above_bytes_per_s / std::max(bytes_per_s, 1.0);
  }
  grant.shares = share_out(able, copies, scale);
}

}  // namespace tessera::pace
