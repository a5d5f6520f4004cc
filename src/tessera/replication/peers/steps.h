// Tells a step of the group's clocks from time that has passed. See journal/log-time.md.
#pragma once

#include <array>

#include "tessera/replication/peers/clocks.h"
#include "tessera/replication/ports/look.h"

namespace tessera::peers {

// The group's time changed from one value to the other, and no time passed.
struct Step {
  UnixMs from = 0;
  UnixMs to = 0;
  // A quorum's looks show this step back, so it is no leap of a minority's monotonic clocks.
  bool proven = false;
};

// Every replica keeps one, since any may lead before a step is in the log.
class Steps {
 public:
  // A replica's monotonic clock. Only readings of one run can be compared.
  struct Steady {
    Run run{};
    uint64_t ms = 0;
  };
  // By place, of those that are heard.
  using Readings = std::array<std::optional<Steady>, kMaxReplicas>;
  using Looks = absl::InlinedVector<Look, kMaxReplicas>;

  // Takes the group's time now, and that of the log's last entry. Gives the step that the log has
  // yet to take.
  std::optional<Step> watch(UnixMs time, UnixMs log_time, const Readings& readings);

  // A new run has seen nothing of a step that came before it, so until this is true it must ask.
  // So must one that has seen a step, but cannot prove it, or tell whether the log has taken it.
  [[nodiscard]] bool knows() const { return knows_; }
  // Follows watch(), with the looks of its peers and of its earlier run. Gives the same.
  std::optional<Step> ask(const Looks& looks, size_t quorum, Instant now);
  // Follows watch(), once it knows.
  [[nodiscard]] Look look(Instant now) const;

 private:
  // How far the time has moved against every monotonic clock since it was last watched. So a
  // machine that was frozen makes no step of the time that it has missed.
  int64_t measure(UnixMs time, const Readings& readings);
  void forget_if_logged(UnixMs time, UnixMs log_time);

  // What the group's time was ahead of each by. It may wrap.
  std::array<std::optional<Steady>, kMaxReplicas> leads_;
  std::optional<Step> unlogged_;
  // As last watched.
  UnixMs time_ = 0;
  UnixMs log_time_ = 0;
  // The last entry had the group's time when it came, and no step has been seen since.
  bool log_on_time_ = false;
  bool knows_ = false;
};

}  // namespace tessera::peers
