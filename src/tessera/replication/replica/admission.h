#pragma once

#include "tessera/replication/bodies/body.h"
#include "tessera/replication/replica/detour.h"
#include "tessera/replication/replica/shedding.h"

namespace tessera::replica {

// For one term of leadership: decides how much each client may send, and how often.
//
// All clients get the same window, so the heaviest are held back first and no state is kept for
// any. Bodies say how much of it their senders use. The window follows that, times the factor that
// would bring the group's queue to its target. So it never drifts far from the load, whether that
// comes from one client or from ten thousand.
class Admission {
 public:
  static constexpr Duration kPeriod = 5ms;
  // The queue that an overloaded group keeps, so that it never runs dry.
  static constexpr Duration kTarget = 7ms;
  // With no queue the window is this many times what is used. All clients together get the bytes.
  static constexpr uint32_t kHeadroom = 4;
  static constexpr uint32_t kIdleBytes = 4 * kMiB;
  // It grows by this in each period, slowly enough for a slow link to show its queue before clients
  // have sent all their backlog.
  static constexpr double kGrowth = 1.08;
  // It is never less than this, which the slowest link carries in a heartbeat.
  static constexpr uint32_t kLeastBytes = 64 * kKiB;
  // Nor, while a light load has room, less than that link carries during a sync of up to this long.
  static constexpr Duration kLongestSync = 600ms;
  static constexpr size_t kSlowestBytesPerMs = 2500;
  static constexpr uint32_t kMostBytes = 64 * kMiB;
  // Past this a longer wait costs more than thin clients' relays do.
  static constexpr Duration kLongestGap = 10ms;
  static constexpr Duration kMemory = 500ms;
  // Under a light load, a short queue counts only once it has stood for this long.
  static constexpr Duration kHiccup = 100ms;

  Admission(const peers::Context& context, const peers::Roster& roster);

  void on_ordered(const bodies::Body& body);
  // `oldest` is how long a body has now waited for an entry.
  void review(Duration oldest, Duration commit_time, size_t clients, wire::Grant& grant);

  [[nodiscard]] double sends_per_s() const { return sends_per_s_; }
  [[nodiscard]] double bytes_per_s() const { return bytes_per_s_; }
  // The gaps between batches are this part of their longest. Smaller batches wait less but cost
  // more for each call, so it is a half without a queue, and the whole well before the window is
  // cut.
  [[nodiscard]] double gap_part() const { return std::min(0.5 + worst_queue_, 1.0); }

 private:
  // The queue at the quorum's slowest member, or on the way into the leader.
  [[nodiscard]] Duration at_quorum(Duration (*queue_of)(const wire::Status&)) const;
  // All that a request meets there.
  [[nodiscard]] Duration group_queue() const;
  // Takes back the cuts that a longer path has caused.
  [[nodiscard]] Duration less_detour(Duration queue, wire::Grant& grant);
  [[nodiscard]] Duration less_noise(Duration queue, Duration elapsed, size_t clients,
                                    const wire::Grant& grant);
  // Thousands hear of a rush late as it is, so their load is not given the benefit of the doubt.
  [[nodiscard]] bool few_clients() const { return !roster_.grant().grant.relay; }
  [[nodiscard]] bool has_room() const;
  // For all clients together.
  [[nodiscard]] size_t least_bytes() const;
  void weigh_load(Duration elapsed);
  [[nodiscard]] bool is_a_hiccup(Duration queue);
  void set_window(Duration queue, bool held_back, Duration commit_time, size_t clients,
                  wire::Grant& grant);
  void note_worst_queue(Duration queue, Duration elapsed);
  void set_pace(Duration commit_time, size_t clients, wire::Grant& grant);

  const peers::Context& context_;
  const peers::Roster& roster_;
  Instant began_;
  Instant reviewed_;

  // Of the bodies ordered in this period.
  uint32_t most_used_ = 0;
  double used_sum_ = 0;  // Weighted by their bytes.
  size_t bytes_ = 0;
  size_t sends_ = 0;
  Duration least_pool_wait_ = Duration::max();

  double recent_use_ = 0;  // The most, fading.
  double usual_use_ = 0;   // In the last period that had a body.
  double bytes_per_s_ = 0;
  double sends_per_s_ = 0;
  double best_sends_per_s_ = 0;  // Fading.
  double worst_queue_ = 0;       // At any replica, as a part of a standing one. Fading.
  bool light_ = !roster_.grant().busy;
  double burst_s_ = 0;  // How far the load has run ahead of a light one.
  Duration smooth_queue_{};
  Duration noise_{};  // The queue that was left when clients sent next to nothing. It fades.
  Instant loaded_ = began_;
  Detour detour_{kTarget, roster_.grant().grant.longer_path_ms * 1ms};
  uint32_t calm_quota_ = 0;           // From before the cuts.
  Instant queued_ = Instant::min();   // When the queue was last over its target.
  Instant stirred_ = Instant::min();  // When there last was one to speak of.
  Instant unqueued_ = began_;         // When it was last within its target.
  // When calls were last shed, or a queue had stood for long. Then even a light load is too much.
  Instant overloaded_ = Instant::min();
  Instant cut_ = Instant::min();
  Duration queue_at_cut_{};
  Duration pool_wait_{};
  Duration last_queue_{};
  Shedding shedding_{context_, roster_};
};

}  // namespace tessera::replica
