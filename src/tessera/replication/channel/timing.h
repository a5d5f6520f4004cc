#pragma once

#include "tessera/replication/wire/round_trip.h"

namespace tessera::channel {

// How long answers take, and all the waits of a client that follow from it.
class Timing {
 public:
  // Probes are for outages, and for a client that may nudge no more. This is longer than a
  // standby's delay, so that a dead replier draws none.
  static constexpr Duration kFirstProbe = 35ms;
  // The most time inside the group that a first probe allows for. Admission lets no longer queue
  // stand.
  static constexpr Duration kMostInside = 25ms;
  // A probe is answered at once, so the next can follow soon. They grow apart while nothing
  // comes.
  static constexpr Duration kNextProbe = 10ms;
  static constexpr Duration kLongestProbeGap = 200ms;
  static constexpr Duration kLongestBatchGap = 5ms;
  // Stands in until a wait is measured. With none, a rush would leave as one body for each
  // request.
  static constexpr Duration kAssumedWait = 4ms;

  // `trips` is the part of the wait that the group does not account for.
  void on_answer(Duration wait, Duration trips, Instant now) {
    // One failover must not stretch the other waits for long.
    wait_.add(std::min(wait, trips + 4 * kMostInside));
    least_wait_.add(wait, now);
    path_.add(trips, now);
    trips_.add(std::max(trips, 1us));
  }

  [[nodiscard]] Duration usual_wait() const { return measured() ? wait_.mean() : kAssumedWait; }
  [[nodiscard]] Duration batch_gap(size_t percent) const {
    const Duration least = measured() ? least_wait_.get() : kAssumedWait;
    return std::min<Duration>(least * percent / 100, kLongestBatchGap);
  }
  // There and back.
  [[nodiscard]] Duration whole_path() const { return measured() ? path_.get() : kAssumedWait; }
  // As much of that as a probe waits for. One that comes too early does no harm.
  [[nodiscard]] Duration path() const { return std::min(whole_path(), kLongestProbeGap); }
  // By then nearly every body has its answer, and nearly every question its reply.
  [[nodiscard]] Duration answer_time() const {
    return measured() ? wait_.seldom_over() + kTimerSlack : first_probe();
  }
  [[nodiscard]] Duration reply_time() const {
    return measured() ? trips_.seldom_over() + kTimerSlack : kFirstProbe;
  }
  [[nodiscard]] Duration first_probe() const {
    return kFirstProbe + 2 * std::min(usual_wait(), path() + kMostInside);
  }
  // After `waited` without an answer.
  [[nodiscard]] Duration probe_gap(Duration waited) const {
    return std::max(std::min(waited / 4, kLongestProbeGap), kNextProbe + 2 * path());
  }
  // How long a grant holds. A first probe renews it in time.
  [[nodiscard]] Duration lease() const { return first_probe() + probe_gap({}); }

 private:
  // Very even waits leave no room for a thread that wakes a little late.
  static constexpr Duration kTimerSlack = 500us;

  [[nodiscard]] bool measured() const { return wait_.mean() > 0us; }

  wire::RoundTrip wait_;
  wire::RoundTrip trips_;
  wire::RecentLeast least_wait_;
  wire::RecentLeast path_;
};

}  // namespace tessera::channel
