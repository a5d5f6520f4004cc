#pragma once

#include <cstdint>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"

namespace tessera::channel {

// Limits the bytes that a client sends again. A group that is silent for longer than a failover may
// be behind a link that its clients keep full. It then gets only a trickle, new bodies included.
class RetryBudget {
 public:
  // `alone` says that no other body is open.
  void on_sent(size_t bytes, bool alone, Instant now);
  void on_resent(size_t bytes) { bytes_ -= static_cast<int64_t>(bytes); }
  // Also for a body whose calls have all timed out.
  void on_answer(Instant now);

  // A `huge` body is not held to the trickle, or replicas would drop its first parts before the
  // last had come.
  [[nodiscard]] bool allows_resend(bool huge, Instant now);
  // When the next new body may go.
  [[nodiscard]] Instant next_body(Instant now);
  // Whether that is only a trickle.
  [[nodiscard]] bool in_outage(Instant now) const { return !answered_ && silent(now); }

 private:
  static constexpr int64_t kMostBytes = 8 * kMiB;

  [[nodiscard]] bool silent(Instant now) const;
  void top_up(bool trickle, Instant now);

  int64_t bytes_ = kMostBytes;
  Instant topped_up_;
  // The last answer, or the send that ended an idle time. Unlike the channel's own, it goes on
  // through calls that time out.
  Instant waiting_since_ = kNever;
  bool answered_ = true;  // Since the last send.
};

}  // namespace tessera::channel
