#pragma once

#include <deque>

#include "tessera/replication/bodies/body.h"
#include "tessera/replication/peers/roster.h"

namespace tessera::pace {

// The leader reviews its grant this often.
constexpr Duration kPeriod = 5ms;
// How long a rate or a queue is remembered.
constexpr Duration kMemory = 500ms;

// The weight of a sample that covers `elapsed`, in a mean over about `span`.
inline double weight_of(Duration elapsed, Duration span) {
  return std::min(1.0 * elapsed / span, 1.0);
}

// For one term of leadership: measures the work that the group takes in and finishes.
class Flow {
 public:
  // A load is light under this many bytes a second, and a quarter of `bodies_per_s`.
  static constexpr uint32_t kLightBytes = 4 * kMiB;

  struct Rate {
    double bytes_per_s = 0;
    double sends_per_s = 0;
  };

  Flow(const peers::Context& context, const peers::Roster& roster)
      : context_(context), roster_(roster) {}

  void on_ordered(const bodies::Body& body);
  // The bodies since the last call are in this entry.
  void on_entry(Index index);
  // `full` says that the window holds clients back, and `at_capacity` that the queue is about as
  // long as the window should keep it.
  void review(Duration elapsed, bool full, bool at_capacity);
  // After a stall a light load comes all at once, so then it is judged over a longer time.
  void weigh(bool after_a_stall);

  // What was ordered in the last few periods.
  [[nodiscard]] const Rate& rate() const { return rate_; }
  // How far the group has fallen behind its own usual rate while calls waited. A stall of a second
  // adds a second, and so do two at half of the rate. A rush adds nothing, since it only raises the
  // rate. So this tells the backlog that a fault has left from an overload, whatever the fault.
  [[nodiscard]] Duration arrears() const { return arrears_; }
  [[nodiscard]] bool light() const { return light_; }
  [[nodiscard]] bool few_sends() const { return few(rate_); }

 private:
  struct Work {
    Index index;
    Instant ordered;
    size_t bytes = 0;
  };

  [[nodiscard]] bool few(const Rate& rate) const {
    return rate.sends_per_s < context_.settings.bodies_per_s / 4.0;
  }
  // The bytes of the entries that a quorum has finished since the last call.
  size_t take_finished();

  const peers::Context& context_;
  const peers::Roster& roster_;
  std::deque<Work> unfinished_;
  size_t entry_bytes_ = 0;
  size_t bytes_ = 0;  // Ordered in this period.
  size_t sends_ = 0;
  Rate rate_;
  Rate long_rate_;
  bool light_ = !roster_.grant().busy;
  Instant crowded_ = light_ ? Instant::min() : context_.now;  // When it last had many sends.
  double usual_ = 0;  // The bytes that a quorum finishes in a second.
  Duration arrears_{};
};

}  // namespace tessera::pace
