#pragma once

#include <cstdint>

namespace tessera::channel {

// The first log format whose answers name their body.
constexpr uint8_t kNamedAnswersFormat = 4;

// The answers of release 0.2.0 do not name their body. So until its group has switched, a client
// skips this many sequence numbers before each body, and copies of it seldom use the same one.
constexpr uint64_t sequence_leap(uint64_t draw) { return draw % (uint64_t{1} << 24); }

}  // namespace tessera::channel
