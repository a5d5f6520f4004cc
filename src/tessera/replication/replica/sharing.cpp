#include "tessera/replication/replica/sharing.h"

#include <absl/container/inlined_vector.h>

#include <cmath>
#include <numeric>

#include "tessera/base/hooks.h"
namespace tessera::replica {
namespace {

// A replica's room shrinks by a factor of e in the first of these for each millisecond by which it
// trails the median one, and grows back in the second.
constexpr Duration kShrinksIn = 400ms;
constexpr Duration kGrowsIn = 1s;
// Past this it is given nothing.
constexpr Duration kFarBehind = 20ms;
// Enough to keep everything under a light load.
constexpr double kLeastRoom = 0.02;
// Every request waits in the leader's queue, so its link must not be the first to fill.
constexpr double kLeadersPart = 0.8;
// A group counts as full for this long after it last shed, since the leader's help may end that.
constexpr Duration kFullFor = 10s;

}  // namespace

Sharing::Sharing(const peers::Context& context, const peers::Roster& roster)
    : context_(context), roster_(roster), reviewed_(context.now) {
  room_.fill(1);
}

// The leader orders only what has reached it, so neither a queue nor a stall makes it trail.
void Sharing::compare_waits(Duration elapsed, bool loaded) {
  struct Waits {
    Duration now;
    Duration usual;
  };
  // Stalls cost a group its capacity, so they are worth an election only under load. A host that
  // takes a tenth of a machine's time adds three fifths to its usual wait.
  const auto far_longer = [loaded](Waits one, Waits other) {
    const bool queues = one.now > std::max(peers::Paths::kStanding, 2 * other.now);
    const bool stalls = one.usual > std::max(other.usual + 500us, other.usual * 3 / 2);
    return queues || (loaded && stalls) ? 1 : 0;
  };
  const Waits own{roster_.paths().intake_wait(), roster_.paths().usual_wait()};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id == context_.id) continue;
    const Waits its{delay_at(id), Duration(roster_[id].status.usual_wait_us)};
    edge_[id] += (far_longer(own, its) - far_longer(its, own) - edge_[id]) * elapsed / kShrinksIn;
  }
}

ReplicaId Sharing::better_leader() const {
  const auto usual_wait = [this](ReplicaId id) { return roster_[id].status.usual_wait_us; };
  ReplicaId best = kNoReplica;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    // A short wait counts only if it does not come from keeping less than the leader.
    if (edge_[id] <= 0.25 || room_[id] < kLeadersPart * room_[context_.id]) continue;
    if (best == kNoReplica || usual_wait(id) < usual_wait(best)) best = id;
  }
  return best;
}

Duration Sharing::delay_at(ReplicaId id) const {
  const Duration queue(roster_[id].status.intake_wait_us);
  return roster_.lag(id) + queue * (id == context_.id ? 2 : 1);
}

// On busy hosts this adds a fifth to a full group's rate, but lengthens the tail of any other.
double Sharing::leaders_help() {
  if (roster_.grant().grant.sheds()) full_until_ = context_.now + kFullFor;
  if (context_.now >= full_until_) return 1;
  const double own = std::log1p(roster_.paths().usual_wait().count());
  double gap = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id && roster_.alive(id))
      gap += (std::log1p(roster_[id].status.usual_wait_us) - own) / (context_.size() - 1);
  }
  // Followers who wait three fifths longer than it does leave it all that it has room for.
  return std::pow(std::clamp(std::exp(gap), 1.0, 1.6), 3);
}

wire::Shares Sharing::review(ReplicaSet open, double bytes_per_s) {
  const Duration elapsed =
      std::min(context_.now - std::exchange(reviewed_, context_.now), context_.settings.heartbeat);
  compare_waits(elapsed, bytes_per_s > context_.settings.thin_above_bytes_per_s);
  absl::InlinedVector<Duration, kMaxReplicas> delays;
  for (ReplicaId id = 0; id < context_.size(); ++id) delays.push_back(delay_at(id));
  std::ranges::sort(delays);
  const Duration median = delays[delays.size() / 2];

  ReplicaSet able = 0;
  std::array<double, kMaxReplicas> weights{};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const Duration excess = std::clamp(delay_at(id) - median, 0us, kFarBehind);
    double& room = room_[id];
    // A stall counts only for as long as it lasts.
    room *= std::exp(-(std::min(excess, peers::Paths::kStanding) / 1.0ms) *
                     (1.0 * elapsed / kShrinksIn));
    room = std::clamp(room + 1.0 * elapsed / kGrowsIn * std::sqrt(room), kLeastRoom, 1.0);
    const wire::Status& status = roster_[id].status;
    if (!contains(open & ~roster_.failing(), id) || status.catching_up || status.draining) {
      room = kLeastRoom;  // It will have a backlog when it returns.
      continue;
    }
    const bool late = !contains(roster_.healthy(), id);
    if (late) TESSERA_MARK("keeper is late");
    if (late && excess == kFarBehind) continue;
    able |= only(id);
    weights[id] = room;
  }
  // The leader never trails, so its link would drop bodies before its room fell.
  const double others =
      std::accumulate(room_.begin(), room_.begin() + context_.size(), 0.0) - room_[context_.id];
  const double usual = context_.size() > 1 ? others / (context_.size() - 1) : 1;
  weights[context_.id] = kLeadersPart * std::min(weights[context_.id], usual) * leaders_help();
  const Settings& settings = context_.settings;
  const bool thins = settings.copies != Copies::kAll && settings.spread != Spread::kLeader;
  return thins && context_.membership.is_quorum(able) ? divide(weights, bytes_per_s)
                                                      : wire::Shares{};
}

// With room to spare all keep everything. Otherwise the shares are scaled up to a majority's.
wire::Shares Sharing::divide(const std::array<double, kMaxReplicas>& weights,
                             double bytes_per_s) const {
  wire::Shares shares{};
  const auto suffices = [&](double scale) {
    size_t total = 0;
    for (ReplicaId id = 0; id < context_.size(); ++id) {
      total += shares[id] =
          static_cast<uint8_t>(std::min(weights[id] * scale, 1.0) * wire::kWholeShare);
    }
    return total >= context_.membership.quorum() * wire::kWholeShare;
  };
  const Settings& settings = context_.settings;
  if (settings.copies == Copies::kAuto &&
      suffices(settings.thin_above_bytes_per_s / std::max(bytes_per_s, 1.0))) {
    return shares;
  }
  double low = 0;
  double high = 2 / kLeastRoom;
  for (int step = 0; step < 16; ++step) {
    const double middle = (low + high) / 2;
    (suffices(middle) ? high : low) = middle;
  }
  suffices(high);
  return shares;
}

}  // namespace tessera::replica
