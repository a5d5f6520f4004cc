#pragma once

#include "tessera/base/time.h"

namespace tessera::channel {

// How long an answer takes when there is no queue.
class Baseline {
 public:
  void on_answer(Duration wait, Instant now);
  // For each round's quickest answer. `starved` says that the client had next to nothing
  // unanswered. Returns true if the waits have stayed long all the same, and are the new baseline.
  [[nodiscard]] bool review(Duration wait, bool starved, Instant now);

  [[nodiscard]] Duration least() const { return least_; }
  // The part of this wait that may be a queue.
  [[nodiscard]] Duration queueing(Duration wait) const;

 private:
  // The least of this epoch and the one before, and of this one.
  Duration least_ = Duration::max();
  Duration next_least_ = Duration::max();
  Instant epoch_ends_;
  Duration spread_{};  // How much slow syncs vary by themselves.

  // An unbroken run of long waits while starved.
  Instant stuck_since_ = kNever;
  Duration stuck_least_{};
  Duration stuck_most_{};
};

}  // namespace tessera::channel
