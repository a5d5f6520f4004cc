// What time it is, by clocks of which a minority may be wrong. See journal/log-time.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "tessera/replication/wire/ids.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::peers {

// Clocks that are no further apart tell the same time. No status is this late, and no failover this
// long, so a longer gap between two entries is an outage, or a step of the clocks.
constexpr UnixMs kMostClockGapMs = 5'000;

// From this format on, an entry may leave its time in doubt.
constexpr uint8_t kDoubtFormat = 5;

// A time, and by how much the right one may be later.
struct Reading {
  UnixMs time = 0;
  UnixMs doubt_ms = 0;
};

// The clocks of the replicas that are heard. Any quorum has a right one, but only in a whole group
// are the right ones sure to be the most.
class Clocks {
 public:
  Clocks(size_t quorum, std::optional<UnixMs> own_reckoning)
      : quorum_(quorum), own_reckoning_(own_reckoning) {}

  // `reckoned` is the time on which that replica last saw a quorum agree, plus the time that has
  // passed since. After a restart it has none, or has `borrowed` it from peers whose clocks differ.
  // Unless it is `alive`, its clock has been carried on by this machine's, which may have stood.
  void add(UnixMs clock, std::optional<UnixMs> reckoned, bool borrowed = false, bool alive = true);

  // The time, if a quorum's clocks agree on it.
  [[nodiscard]] std::optional<UnixMs> agreed() const;
  // The clock that has gone on from such a time, if the reckonings agree, or else that. The log's
  // time is no evidence, since clocks that were wrong may have set it.
  [[nodiscard]] std::optional<UnixMs> time() const;
  // That time, which is in doubt if only reckonings speak against a restarted replica's later
  // clock. The machines that they come from may have been frozen.
  [[nodiscard]] std::optional<Reading> reading() const;
  // From the first to the last clock that may be right, if those are near enough to go by.
  [[nodiscard]] std::optional<Reading> range() const;
  // The earliest time that a quorum's clocks have not passed.
  [[nodiscard]] std::optional<UnixMs> latest() const;
  // That or else time(), if it is far behind the log's time.
  [[nodiscard]] std::optional<UnixMs> set_back_from(UnixMs log_time) const;

 private:
  // Those that no quorum is wholly before or after. One of them is right.
  [[nodiscard]] std::span<const UnixMs> possible() const;
  [[nodiscard]] UnixMs nearest(UnixMs time) const;

  size_t quorum_;
  absl::InlinedVector<UnixMs, kMaxReplicas> clocks_;  // Ascending.
  std::optional<UnixMs> own_reckoning_;
  absl::InlinedVector<UnixMs, kMaxReplicas> reckonings_;
  absl::InlinedVector<UnixMs, kMaxReplicas> unreckoned_;   // The clocks of those that have none.
  absl::InlinedVector<UnixMs, kMaxReplicas> live_clocks_;  // Ascending.
  UnixMs latest_newcomer_ = 0;  // Of the clocks of those that have none of their own.
};

}  // namespace tessera::peers
