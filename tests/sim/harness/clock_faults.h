#pragma once

#include "sim/harness/node.h"

namespace tessera::sim {

// No run's steps add up to more.
constexpr Duration kFurthestUpset = 1000h;

// Steps the clocks of `all` alike, at once or one by one. Sometimes those of `out` are paused
// meanwhile, for longer or shorter than a gap in the log must be. It runs the scheduler.
void upset_clocks(Scheduler& scheduler, const std::vector<Node*>& all, std::vector<Node*> out);

}  // namespace tessera::sim
