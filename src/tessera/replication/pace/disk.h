#pragma once

#include "tessera/replication/peers/roster.h"
#include "tessera/replication/ports/log.h"

namespace tessera::pace {

// Lets the log take no more than its disk can soon write. The rest waits in the leader's pool or a
// follower's window, where the window sees it as a queue. See
// journal/bugs/overloaded-disk-falls-silent.md.
class Disk {
 public:
  // How long the disk may need to write what the log has taken.
  static constexpr Duration kBacklog = 100ms;
  // A small write's time is mostly latency, and says little of the disk's rate.
  static constexpr uint64_t kLeastBacklogBytes = 512 * kKiB;
  // With the write that follows it, this is the longest gap between two commits.
  static constexpr Duration kLongestRest = 200ms;

  Disk(peers::Context& context, const peers::Roster& roster) : context_(context), roster_(roster) {}

  // `checkpoint_for` is how long the checkpoint under way has taken so far, or zero.
  void poll(const LogUsage& usage, Duration checkpoint_for);
  // How many more bytes the log may take now.
  [[nodiscard]] uint64_t room(const LogUsage& usage) const;

 private:
  void ration(uint64_t used_bytes, Duration checkpoint_for, bool alone);
  void rest(Duration wrote_for, uint64_t used_bytes);
  [[nodiscard]] bool others_are_quick();
  [[nodiscard]] bool others_are_idle();

  peers::Context& context_;
  const peers::Roster& roster_;
  LogUsage seen_;
  uint64_t backlog_bytes_ = UINT64_MAX;
  Duration latency_alone_{};  // Of a write, when there last was no checkpoint.
  Duration checkpoint_for_{};
  Duration last_checkpoint_{};  // How long it took.
  Instant checkpoint_seen_ = Instant::min();
  Instant rationed_at_ = context_.now;
  uint64_t allowed_bytes_ = UINT64_MAX;  // How much of its budget the log may use for now.
  bool in_force_ = true;
  Instant rests_until_ = Instant::min();
  Instant wrote_at_ = Instant::min();
  Instant filled_at_ = Instant::min();  // When the backlog was last full.
  Instant held_back_at_ = Instant::min();
  Instant compared_at_ = context_.now;
  std::array<Instant, kMaxReplicas> slow_until_{};
  std::array<Instant, kMaxReplicas> idle_since_{};
};

}  // namespace tessera::pace
