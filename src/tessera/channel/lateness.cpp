#include "tessera/channel/lateness.h"

#include <algorithm>
#include <limits>

namespace tessera::channel {
namespace {

// A share is the mean over about this many of the bodies that the replica kept.
constexpr double kBodiesKept = 64;
// An excused replica has few chances to prove itself, so its share also fades over this many.
constexpr double kBodiesExcused = 1024;
// A keeper that is late this often gets half the work of a prompt one. A p99 allows little more.
constexpr double kHalvingShare = 0.015;
// Even the worst gets this fraction, which shows when it has recovered.
constexpr double kMostCost = 100;

double cost_of(double late_share) {
  const double ratio = late_share / kHalvingShare;
  return std::min(1 + ratio * ratio, kMostCost);
}

}  // namespace

void Lateness::count(ReplicaSet keepers, ReplicaSet late) {
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    double& share = late_share_[id];
    share -= share / (contains(keepers, id) ? kBodiesKept : kBodiesExcused);
    if (contains(keepers & late, id)) share += 1 / kBodiesKept;
    if (share < kHalvingShare / 16) share = 0;
  }
}

// Costs count only against each other, so on a network that is slow for all, all go on keeping.
ReplicaSet Lateness::excuse(ReplicaSet candidates, size_t needed) {
  std::array<double, kMaxReplicas> costs{};
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    costs[id] =
        contains(candidates, id) ? cost_of(late_share_[id]) : std::numeric_limits<double>::max();
  }
  auto sorted = costs;
  std::ranges::sort(sorted);
  const double usual = sorted[needed - 1];
  ReplicaSet excused = 0;
  for (ReplicaId id = 0; id < kMaxReplicas; ++id) {
    const double lot = static_cast<double>(random_()) / std::minstd_rand::max();
    if (lot * costs[id] > usual) excused |= only(id);
  }
  return excused & candidates;
}

}  // namespace tessera::channel
