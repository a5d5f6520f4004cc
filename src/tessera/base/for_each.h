#pragma once

#include <cstddef>
#include <functional>

namespace tessera {

// Runs task(0) to task(count - 1), in any order and on any threads, and returns once none is
// running. If one throws, so does this, and others may be left out. It lets a host lend threads to
// code that has none of its own.
using ForEach = void (*)(size_t count, const std::function<void(size_t)>& task);

inline void in_turn(size_t count, const std::function<void(size_t)>& task) {
  for (size_t at = 0; at < count; ++at) task(at);
}

}  // namespace tessera
