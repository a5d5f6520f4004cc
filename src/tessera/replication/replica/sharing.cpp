#include "tessera/replication/replica/sharing.h"

#include <cmath>
#include <numeric>

#include "tessera/base/hooks.h"
namespace tessera::replica {

Sharing::Sharing(const peers::Context& context, const peers::Roster& roster)
    : context_(context), roster_(roster), reviewed_(context.now) {
  // What the last leader had learned.
  const wire::Shares& shares = roster.grant().grant.shares;
  const double most = *std::ranges::max_element(shares);
  for (ReplicaId id = 0; id < context.size(); ++id) {
    room_[id] = most == 0 ? 1 : std::max(shares[id] / most, kLeastRoom);
  }
  room_to_lead_ = room_[context.id];
}

void Sharing::watch() {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    longest_lag_[id] = std::max(longest_lag_[id], roster_.lag(id));
  }
}

void Sharing::review_rooms(ReplicaSet able) {
  const Duration elapsed =
      std::min(context_.now - std::exchange(reviewed_, context_.now), context_.settings.heartbeat);
  const Duration shrinks_in = roster_.grant().grant.sheds() ? kShrinksIn : kShrinksGentlyIn;
  const auto adjust = [elapsed, shrinks_in](double& room, Duration late) {
    const Duration excess = std::clamp<Duration>(late - kTolerated, 0us, kMostCounted);
    if (excess >= kMostCounted / 4) TESSERA_MARK("keeper is late");
    room *= std::exp(-(excess / 1.0ms) * (1.0 * elapsed / shrinks_in));
    room = std::clamp(room + 1.0 * elapsed / kGrowsIn * std::sqrt(room), kLeastRoom, 1.0);
  };
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    // The leader never trails its own commit, and every request waits in its queue.
    const Duration queue(roster_[id].status.intake_wait_us * (id == context_.id ? 2 : 1));
    adjust(room_[id], std::exchange(longest_lag_[id], {}) + queue);
    if (id == context_.id) {
      adjust(room_to_lead_, queue);
      // Less is the network's jitter, which the heir would meet too.
      if (queue / 2 > kTolerated) leader_queued_ = context_.now;
    }
    if (!contains(able, id)) room_[id] = kLeastRoom;
  }
  review_ease(able & context_.others(), elapsed);
}

// By logarithms, so that one long sync counts for little.
void Sharing::review_ease(ReplicaSet followers, Duration elapsed) {
  const auto strain = [this](ReplicaId id) { return std::log1p(roster_[id].status.strain_us); };
  double gap = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(followers, id))
      gap += (strain(id) - strain(context_.id)) / std::popcount(followers);
  }
  ease_ *= std::pow(std::exp(gap) / ease_, std::min(1.0 * elapsed / kEaseFollowsIn, 1.0));
  ease_ = std::clamp(ease_, 1.0, kMostEase);
}

wire::Shares Sharing::review(ReplicaSet open, double bytes_per_s) {
  ReplicaSet able = open & ~roster_.failing();
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (roster_[id].status.catching_up || roster_[id].status.draining) able &= ~only(id);
  }
  review_rooms(able);
  const Settings& settings = context_.settings;
  if (settings.copies == Copies::kAll || settings.spread == Spread::kLeader ||
      !context_.membership.is_quorum(able)) {
    return {};
  }

  // With room to spare all keep everything. Otherwise the shares are scaled up to a majority's.
  const double most = settings.copies == Copies::kMajority
                          ? 0
                          : settings.thin_above_bytes_per_s / std::max(bytes_per_s, 1.0);
  const double others = std::accumulate(room_.begin(), room_.end(), -room_[context_.id]);
  const double usual = std::max(others / std::max<size_t>(context_.size() - 1, 1), kLeastRoom);
  const double leaders_room =
      std::min(room_[context_.id], usual) * kLeadersPart * std::pow(ease_, 3);
  wire::Shares shares{};
  const auto total_at = [&](double scale) {
    size_t total = 0;
    for (ReplicaId id = 0; id < context_.size(); ++id) {
      const double room = id == context_.id ? leaders_room : room_[id];
      const double share = contains(able, id) ? std::min(room * scale, 1.0) : 0;
      total += shares[id] = static_cast<uint8_t>(share * wire::kWholeShare);
    }
    return total;
  };
  const size_t needed = context_.membership.quorum() * wire::kWholeShare;
  if (total_at(most) >= needed) return shares;
  double low = 0;
  double high = std::max(1 / kLeastRoom, 1 / leaders_room) + 1;
  for (int step = 0; step < 16; ++step) {
    const double middle = (low + high) / 2;
    (total_at(middle) >= needed ? high : low) = middle;
  }
  total_at(high);
  return shares;
}

}  // namespace tessera::replica
