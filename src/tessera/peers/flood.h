#pragma once

#include "tessera/base/time.h"

namespace tessera::peers {

// Afterwards clients are let in one by one, over this time.
constexpr Duration kOpeningTime = 400ms;

// Notices a queue on the way into this replica that is long enough to hold up an election. Clients
// learn only from answers, so they would keep it full just when the group needs this replica.
class Flood {
 public:
  // `queue` is the least wait of the statuses heard in a short period that ends now.
  void measure(Duration queue, Instant now);
  [[nodiscard]] bool on(Instant now) const { return now < until_; }

 private:
  Instant measured_;
  Duration last_excess_{};
  Instant began_;
  Instant until_ = Instant::min();
  Duration tolerated_{};  // A delay that turning clients away did not shorten.
};

}  // namespace tessera::peers
