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

// The clocks of the replicas that are heard. Any quorum has a right one, but only in a whole group
// are the right ones sure to be the most.
class Clocks {
 public:
  Clocks(size_t quorum, std::optional<UnixMs> own_reckoning)
      : quorum_(quorum), own_reckoning_(own_reckoning) {}

  // `reckoned` is the time on which that replica last saw a quorum agree, plus the time that has
  // passed since. It has none after a restart.
  void add(UnixMs clock, std::optional<UnixMs> reckoned);

  // The time, if a quorum's clocks agree on it.
  [[nodiscard]] std::optional<UnixMs> agreed() const;
  // The clock that has gone on from such a time, if the reckonings agree, or else that. The log's
  // time is no evidence, since clocks that were wrong may have set it.
  [[nodiscard]] std::optional<UnixMs> time() const;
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
  absl::InlinedVector<UnixMs, kMaxReplicas> unreckoned_;  // The clocks of those that have none.
};

}  // namespace tessera::peers
