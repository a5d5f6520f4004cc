#pragma once

#include "tools/check/history.h"

namespace tessera::check {

// From this seed on, orders are changed too, and two sales in three are of a series.
constexpr uint64_t kFirstSeriesSeed = 100;
// From this one on, events are cancelled too.
constexpr uint64_t kFirstCancellingSeed = 200;
// From this one on, events get waiting lists, and their holds are frozen.
constexpr uint64_t kFirstListSeed = 300;

// What the real service answers to random commands of every kind, valid or not, with retries.
// With `restored`, its events have IDs as after a restore.
History random_history(uint64_t seed, size_t calls, bool restored = false);

}  // namespace tessera::check
