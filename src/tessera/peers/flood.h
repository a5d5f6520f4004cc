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
  // Whether turning clients away has not shortened the delay, so that the path must be longer.
  [[nodiscard]] bool outlasts_any_queue(Instant now) const;

 private:
  Instant measured_;
  Duration last_queue_{};
  Instant began_;
  Duration longest_queue_{};  // In this flood.
  Duration least_queue_{};    // Since then.
  Instant fell_;
  Instant until_ = Instant::min();
};

}  // namespace tessera::peers
