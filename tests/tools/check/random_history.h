#pragma once

#include "tools/check/history.h"

namespace tessera::check {

// What the real service answers to random commands of every kind, valid or not, with retries.
// With `restored`, its events have IDs as after a restore.
History random_history(uint64_t seed, size_t calls, bool restored = false);

}  // namespace tessera::check
