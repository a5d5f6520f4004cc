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
  const int64_t moved = least <= most ? std::clamp<int64_t>(0, least, most) : 0;
  // One that comes back is a witness only of what has happened since.
  for (size_t id = 0; id < readings.size(); ++id) {
    if (std::optional<Steady>& lead = leads_[id]; lead && !readings[id]) lead->ms += moved;
  }
  return moved;
}

void Steps::forget_if_logged(UnixMs time, UnixMs log_time) {
  if (!unlogged_) return;
  const auto [from, to, proven] = *unlogged_;
  // The log may have been a little ahead of the clocks when they stepped forward.
  const bool logged = from < to ? log_time > from + std::min(kMostClockGapMs, (to - from) / 2)
                                : log_time < log_time_ ||
                                      (log_time != log_time_ && log_time <= time + kMostClockGapMs);
  // While this replica heard too few clocks, the log may have passed `from` without the step.
  if (logged) {
    unlogged_.reset();
    if (from < to && log_time + kMostClockGapMs / 2 < time) knows_ = false;
  } else if (to < from && from < log_time) {
    unlogged_ = Step{log_time, to + (log_time - from), proven};
  }
}

std::optional<Step> Steps::watch(UnixMs time, UnixMs log_time, const Readings& readings) {
  const int64_t moved = measure(time, readings);
  const bool steps = static_cast<UnixMs>(std::abs(moved)) > kMostClockGapMs;
  const UnixMs unstepped = steps ? time - moved : time;
  forget_if_logged(unstepped, log_time);
  if (log_time != log_time_) {
    log_on_time_ = log_time + kMostClockGapMs / 2 >= unstepped;
    // The log that a run starts with may only seem on time, after an outage as long as a step back.
    knows_ = knows_ || (time_ != 0 && log_on_time_ && log_time <= unstepped + kMostClockGapMs);
  }
  const bool log_went_back = log_time < std::exchange(log_time_, log_time);
  // It may have come at any time since the last look, and have been logged since.
  const UnixMs earliest = std::exchange(time_, time);
  if (steps) {
    Step step = unlogged_.value_or(Step{earliest, earliest});
    step.to += moved;
    unlogged_.reset();
    const bool log_is_before_it =
        std::exchange(log_on_time_, false) || (!log_went_back && log_time > time + kMostClockGapMs);
    if (step.from + kMostClockGapMs < step.to ||
        (step.to + kMostClockGapMs < step.from && log_is_before_it))
      unlogged_ = step;
    forget_if_logged(time, log_time);
  }
  // Once the clocks are no longer far behind a step back, only a quorum's looks can prove it.
  if (unlogged_ && unlogged_->to < unlogged_->from && unlogged_->from <= time + kMostClockGapMs)
    knows_ = false;
  return unlogged_;
}

std::optional<Step> Steps::ask(const Looks& looks, size_t quorum, Instant now) {
  if (looks.empty()) return unlogged_;
  // The log may have taken entries, and steps, since a look. Still, no more than the look's age has
  // passed since the later of the two.
  const auto from = [&](const Look& look) { return std::max(look.time, log_time_); };
  // The log ends as it did then, or at about that time, so it has taken no step since.
  const auto is_current = [&](const Look& look) {
    return look.time - look.idle_ms == log_time_ ||
           from(look) - std::min(look.time, log_time_) <= kMostClockGapMs;
  };
  // In that case, what the log has gained since is part of the age.
  const auto age = [&](const Look& look) {
    const UnixMs whole = (now - look.at) / 1ms;
    return is_current(look) ? whole - std::min(whole, from(look) - look.time) : whole;
  };
  const auto reckoned = [&](const Look& look) { return from(look) + age(look); };
  // Each way, the one that leaves the least for a step, since a monotonic clock may be wrong.
  const Look latest = std::ranges::max(
      looks, {}, [&](const Look& look) { return std::pair(is_current(look), reckoned(look)); });
  const Look earliest = std::ranges::min(
      looks, {}, [&](const Look& look) { return std::pair(!is_current(look), reckoned(look)); });
  if (reckoned(latest) + kMostClockGapMs < time_) {
    unlogged_ = Step{from(latest), time_ - age(latest)};
  } else if (is_current(earliest) && time_ + kMostClockGapMs < reckoned(earliest)) {
    const auto witnesses = static_cast<size_t>(std::ranges::count_if(looks, is_current));
    unlogged_ = Step{from(earliest), time_ - std::min(time_, age(earliest)), witnesses >= quorum};
  } else if (is_current(latest)) {
    if (unlogged_ && unlogged_->from < unlogged_->to) unlogged_.reset();
    knows_ = true;
  }
  return unlogged_;
}

Look Steps::look(Instant now) const {
  const Step step = unlogged_.value_or(Step{time_, time_});
  return {step.from, now - std::chrono::milliseconds(time_ - std::min(time_, step.to)),
          step.from - std::min(step.from, log_time_)};
}

}  // namespace tessera::peers
