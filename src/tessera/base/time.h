#pragma once

#include <chrono>
#include <cstdint>

namespace tessera {

using Duration = std::chrono::microseconds;
// A reading of a monotonic clock. Protocol code is handed these and never reads a clock.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
constexpr Instant kNever = Instant::max();

// Milliseconds since the Unix epoch.
using UnixMs = uint64_t;

using namespace std::chrono_literals;

}  // namespace tessera
