#include "tessera/replication/peers/steps.h"

#include <algorithm>
#include <utility>

namespace tessera::peers {

int64_t Steps::measure(UnixMs time, const Readings& readings) {
  int64_t least = INT64_MAX;
  int64_t most = INT64_MIN;
  for (size_t id = 0; id < readings.size(); ++id) {
    const std::optional<Steady>& reading = readings[id];
    if (!reading) continue;
    const Steady lead{reading->run, time - reading->ms};
    const std::optional<Steady> before = std::exchange(leads_[id], lead);
    if (!before || before->run != lead.run) continue;
    const auto moved = static_cast<int64_t>(lead.ms - before->ms);
    least = std::min(least, moved);
    most = std::max(most, moved);
  }
  return least <= most ? std::clamp<int64_t>(0, least, most) : 0;
}

void Steps::forget_if_logged(UnixMs time, UnixMs log_time) {
  if (!unlogged_) return;
  const auto [from, to] = *unlogged_;
  // The log may have been a little ahead of the clocks when they stepped forward.
  const bool logged = from < to ? log_time > from + std::min(kMostClockGapMs, (to - from) / 2)
                                : log_time <= time + kMostClockGapMs || log_time < log_time_;
  if (logged) unlogged_.reset();
}

std::optional<Step> Steps::watch(UnixMs time, UnixMs log_time, const Readings& readings) {
  const int64_t moved = measure(time, readings);
  const bool steps = static_cast<UnixMs>(std::abs(moved)) > kMostClockGapMs;
  forget_if_logged(steps ? time - moved : time, log_time);
  std::optional<Step> back;
  if (steps) {
    Step step = unlogged_.value_or(Step{time - moved, time - moved});
    step.to += moved;
    unlogged_.reset();
    if (step.from + kMostClockGapMs < step.to) unlogged_ = step;
    if (step.to + kMostClockGapMs < step.from && log_time >= log_time_) unlogged_ = back = step;
    forget_if_logged(time, log_time);
  }
  log_time_ = log_time;
  return back ? back : unlogged_;
}

}  // namespace tessera::peers
