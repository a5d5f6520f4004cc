#pragma once

#include "tessera/replication/pace/flow.h"

namespace tessera::pace {

// The queue that an overloaded group keeps, so that it never runs dry.
constexpr Duration kTarget = 7ms;
// Leaves a grant time to reach the clients, and callers still hear of an overload within 100 ms.
constexpr Duration kShedAfter = 50ms;

// A mean delay of less is the jitter of any machine.
constexpr Duration kJitter = 500us;

using WaitOf = Duration (*)(const wire::Status&);
// That wait at the slowest member of the quickest quorum. Empty if no quorum is alive.
std::optional<Duration> at_quorum(const peers::Context& context, const peers::Roster& roster,
                                  WaitOf wait_of);

// For one term of leadership: tells how much of a request's wait a smaller load would save.
//
// Replicas report how long their work waits. But a path that has just got longer looks the same,
// and so does a machine that is short of processors. So whatever cuts of the window have failed to
// shorten is the floor, and only the rest is the queue.
class Queue {
 public:
  // What the window knows.
  struct Load {
    Duration commit_time;
    Duration oldest;    // How long a body has now waited for an entry.
    bool least_window;  // Clients may send next to nothing.
    bool shedding;      // Clients have lately shed calls.
  };

  Queue(const peers::Context& context, const peers::Roster& roster, const Flow& flow);

  void on_ordered(const bodies::Body& body);
  // Returns whether what it took for a queue has just proved to be a longer path.
  [[nodiscard]] bool review(const Load& load, Duration elapsed);

  // At the quorum's slowest member, or on the way into the leader.
  [[nodiscard]] Duration length() const { return length_; }
  // For how long it has been over its target.
  [[nodiscard]] Duration stood() const { return context_.now - within_target_; }
  [[nodiscard]] Duration floor() const { return floor_; }
  // Whether a delay has stayed level, and only a deep cut can show that it is no queue.
  [[nodiscard]] bool on_trial() const { return level_samples_ > 0; }
  // From 1 while no replica has a queue, to 0 well before the window is cut. The group spends this
  // room on smaller batches and on spare copies, which make calls quicker and cost more for each.
  [[nodiscard]] double room() const { return std::max(1 - pressure_, 0.0); }
  // How long datagrams wait on average before the quorum's slowest member reads them.
  [[nodiscard]] Duration delay() const;

 private:
  // The least delay and the rate, over a time that is longer than a wait for a processor.
  struct Sample {
    Duration delay = Duration::max();
    double bytes_per_s = 0;
  };

  // At the quorum, or on the way into the leader if that is longer.
  [[nodiscard]] Duration wait(WaitOf wait_of) const;
  [[nodiscard]] bool try_delay(const Load& load);
  void find_floor(Duration met, const Load& load, Duration elapsed);
  void find_pressure(Duration elapsed);

  const peers::Context& context_;
  const peers::Roster& roster_;
  const Flow& flow_;
  Instant began_ = context_.now;
  Duration least_pool_wait_ = Duration::max();  // In this period.
  Duration pool_wait_{};
  Duration length_{};
  Instant within_target_ = began_;

  Duration floor_;
  Duration peak_ = floor_;   // The longest wait, fading.
  Instant loaded_ = began_;  // When the window was last more than its least.
  Sample sample_;
  Instant sample_ends_ = began_;
  Sample level_;           // The delay that recent samples share, and their highest rate.
  int level_samples_ = 0;  // After the first.

  std::array<Duration, 3> worst_{};                  // At any replica, in each of the last periods.
  std::array<Instant, kMaxReplicas> stops_until_{};  // Each counts as one that stops until then.
  // Queues that fade, as parts of the one that ends all room: at each replica, one that has stood,
  // and the longest of those.
  std::array<double, kMaxReplicas> sudden_{};
  double standing_ = 0;
  double pressure_ = 0;
};

}  // namespace tessera::pace
