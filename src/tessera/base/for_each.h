#pragma once

#include <algorithm>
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

// Shares out 0 to `count` as ranges, for tasks that gain by taking neighbours together.
inline void for_each_stretch(ForEach for_each, size_t count,
                             const std::function<void(size_t begin, size_t end)>& task) {
  // Enough for a few threads to end at about the same time.
  constexpr size_t kMaxStretches = 128;
  const size_t stretches = std::min(count, kMaxStretches);
  for_each(stretches,
           [&](size_t at) { task(count * at / stretches, count * (at + 1) / stretches); });
}

}  // namespace tessera
