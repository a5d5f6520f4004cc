#pragma once

#include "tessera/replication/wire/request.h"

namespace tessera::quirk {

// A way in which entries up to some format act otherwise than today's. Other replicas have their
// effects in checkpoints, so they must have the same here. Each module lists its own in
// compat/MODULE/quirks.h.
struct Quirk {
  uint8_t last_format = 0;

  [[nodiscard]] constexpr bool in(uint8_t format) const { return format <= last_format; }
};

}  // namespace tessera::quirk
