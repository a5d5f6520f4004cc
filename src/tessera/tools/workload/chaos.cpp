#include "tessera/tools/workload/chaos.h"

#include <algorithm>

#include "tessera/tools/workload/random.h"

namespace tessera::workload {
namespace {

constexpr Span kLasts{100ms, 2500ms};
constexpr Span kGap{100ms, 1500ms};
constexpr Span kSyncDelay{5ms, 400ms};
// Time for a replica that lost its disk to catch up, or for a whole group to start.
constexpr Duration kRecovery = 3s;
constexpr Duration kQuietStart = 1s;

Fault random_fault(Action action, Random& random, uint32_t groups) {
  Fault fault{.lasts = random.within(kLasts), .action = action};
  fault.target = random.chance(0.5) ? Target::kLeader : Target::kFollower;
  fault.groups = static_cast<GroupChoice>(random.below(3));
  fault.group = random.below(groups);
  if (action == Action::kSlowDisk) fault.sync_delay = random.within(kSyncDelay);
  if (action == Action::kLossy) fault.loss = 0.05 + 0.45 * random.unit();
  return fault;
}

}  // namespace

std::vector<Fault> random_faults(uint64_t seed, Duration duration, uint32_t groups) {
  Random random(seed);
  std::vector<Fault> faults;
  std::vector<Action> deck;
  Duration last_start = kQuietStart;
  // When each of the two faults that may be under way is over.
  Duration sooner_end{};
  Duration later_end{};
  while (true) {
    if (deck.empty()) {
      for (size_t i = 0; i <= static_cast<size_t>(Action::kLossy); ++i)
        deck.push_back(static_cast<Action>(i));
    }
    std::swap(deck[random.below(deck.size())], deck.back());
    Fault fault = random_fault(deck.back(), random, groups);
    deck.pop_back();
    const bool alone = fault.action == Action::kRestartGroup;
    fault.at = std::max(last_start, alone ? later_end : sooner_end) + random.within(kGap);
    const bool recovers = alone || fault.action == Action::kWipe;
    const Duration end = fault.at + fault.lasts.value_or(0s) + (recovers ? kRecovery : 0s);
    if (end > duration) return faults;
    faults.push_back(fault);
    last_start = fault.at;
    sooner_end = alone ? end : std::min(end, later_end);
    later_end = std::max(end, later_end);
  }
}

}  // namespace tessera::workload
