#pragma once

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"

namespace tessera::peers {

// How many bytes a replica may ask its peers for at once. It follows the rate at which they have
// lately come, so that the answers make only a short queue on a link of any speed.
class PullWindow {
 public:
  // `wait` is how long an answer may take: the round trip, and the queueing that is acceptable.
  void on_arrived(size_t bytes, Duration wait, Instant now);
  [[nodiscard]] size_t bytes(Duration wait, Instant now) const;

 private:
  [[nodiscard]] double bytes_per_s(Duration wait, Instant now) const;

  double bytes_per_s_ = 0;
  Instant arrived_;
};

}  // namespace tessera::peers
