#pragma once

#include "tessera/replication/pace/queue.h"

namespace tessera::pace {

// The first rule of pace, for one term of leadership: clients may have as much under way as keeps
// the group's queue at its target, and shed what waits beyond the group's own arrears.
//
// All clients get the same window, so the heaviest are held back first and no state is kept for
// any. Bodies say how much of it their senders use. The window follows that, times the factor that
// would bring the queue to its target. So it never drifts far from the load, whether that comes
// from one client or from ten thousand.
class Window {
 public:
  Window(const peers::Context& context, const peers::Roster& roster);

  void on_ordered(const bodies::Body& body);
  // The bodies since the last call are in this entry.
  void on_entry(Index index) { flow_.on_entry(index); }
  // `oldest` is how long a body has now waited for an entry.
  void review(Duration oldest, Duration commit_time, size_t clients, wire::Grant& grant);

  [[nodiscard]] const Flow::Rate& rate() const { return flow_.rate(); }
  [[nodiscard]] double room() const { return queue_.room(); }
  [[nodiscard]] bool light() const { return flow_.light(); }
  // The least time between two entries.
  [[nodiscard]] Duration entry_gap(Duration commit_time) const;

 private:
  // Whether a queue more likely comes from a busy machine than from the load. Thousands of clients
  // hear of a rush late as it is, so they are not given the benefit of the doubt.
  [[nodiscard]] bool in_doubt() const;
  // For all clients together.
  [[nodiscard]] size_t least_bytes() const;
  // The gaps between batches are this part of their longest.
  [[nodiscard]] double gap_part() const;
  [[nodiscard]] double grown(double quota, double factor, Duration commit_time,
                             size_t clients) const;
  void set_window(Duration queue, bool held_back, Duration commit_time, size_t clients,
                  wire::Grant& grant);
  void set_gap(Duration commit_time, size_t clients, wire::Grant& grant) const;
  // Whether a peer has been silent since the group was last not full, and not for long.
  [[nodiscard]] bool lost_a_peer() const;
  void set_shedding(Duration commit_time, Duration elapsed, wire::Grant& grant);

  const peers::Context& context_;
  const peers::Roster& roster_;
  Flow flow_{context_, roster_};
  Queue queue_{context_, roster_, flow_};
  Instant began_ = context_.now;
  Instant reviewed_ = began_;

  // What the senders of this period's bodies used of their windows.
  uint32_t most_used_ = 0;
  double used_sum_ = 0;  // Weighted by their bytes.
  size_t bytes_ = 0;
  double recent_use_ = 0;  // The most, fading.
  double usual_use_ = 0;   // In the last period that had a body.

  Duration last_queue_{};
  Duration mean_queue_{};
  Instant queued_ = Instant::min();   // When the queue was last over its target.
  Instant stirred_ = Instant::min();  // When there last was one to speak of.
  Instant cut_ = Instant::min();
  Duration queue_at_cut_{};
  uint32_t quota_before_trial_ = 0;
  Instant shed_ = Instant::min();        // When a client last said that it had shed calls.
  Instant overloaded_ = Instant::min();  // The same, or when a queue had last stood for long.
  Instant calm_ = roster_.grant().grant.sheds() ? Instant::min() : began_;
  Duration excuse_;  // The longest arrears, fading.
};

}  // namespace tessera::pace
