#include "sim/harness/clock_faults.h"

namespace tessera::sim {

void upset_clocks(Scheduler& scheduler, const std::vector<Node*>& all, std::vector<Node*> out) {
  Random& random = scheduler.random();
  const auto wait = [&](Duration time) {
    const Instant end = scheduler.now() + time;
    while (scheduler.step(end)) {
    }
  };
  if (random.chance(0.75)) out.clear();
  const Duration step = random.one_of({1, -1}) * random.one_of<Duration>({0s, 3s, 6s, 8s, 1h});
  const auto stagger = random.one_of<Duration>({0ms, 40ms});
  scheduler.trace(1, "all clocks step by {} ms, with {} paused", milliseconds(step), out.size());
  for (Node* node : out) node->pause();
  for (Node* node : all) {
    node->step_clock(step);
    wait(random.between(0us, stagger));
  }
  if (!out.empty()) wait(random.between(3s, 8s));
  for (Node* node : out) node->resume();
}

}  // namespace tessera::sim
