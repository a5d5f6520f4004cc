#include "tessera/replication/pace/queue.h"

#include "tessera/base/hooks.h"

namespace tessera::pace {
namespace {

Duration faded(Duration time, double weight) {
  return time - std::chrono::ceil<Duration>(time * weight);
}

Duration whole_wait(const wire::Status& status) {
  // The queue into it is its own snapshot's, and sales have their share of that link.
  if (status.hollow()) return Duration(status.work_wait_us);
  const Duration wait = Duration(status.work_wait_us) + Duration(status.intake_wait_us);
  // It has stopped taking in what the others take, so the queue is what it has yet to fetch.
  return status.open ? wait : std::max(wait, 4 * kTarget);
}

}  // namespace

std::optional<Duration> at_quorum(const peers::Context& context, const peers::Roster& roster,
                                  WaitOf wait_of) {
  std::array<Duration, kMaxReplicas> waits;
  waits.fill(Duration::max());
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (roster.alive(id) && roster.votes(id)) waits[id] = wait_of(roster[id].status);
  }
  std::ranges::sort(waits);
  const Duration quorums = waits[context.membership.quorum() - 1];
  return quorums == Duration::max() ? std::nullopt : std::optional(quorums);
}

Queue::Queue(const peers::Context& context, const peers::Roster& roster, const Flow& flow)
    : context_(context),
      roster_(roster),
      flow_(flow),
      floor_(roster.grant().grant.floor_ms * 1ms) {}

void Queue::on_ordered(const bodies::Body& body) {
  least_pool_wait_ = std::min(least_pool_wait_, context_.now - std::max(body.first_seen, began_));
}

Duration Queue::wait(WaitOf wait_of) const {
  return std::max(at_quorum(context_, roster_, wait_of).value_or(0us),
                  roster_.paths().intake_wait());
}

Duration Queue::delay() const {
  const WaitOf of = [](const wire::Status& status) {
    return Duration(status.delay_us.value_or(0));
  };
  return at_quorum(context_, roster_, of).value_or(0us);
}

// A link with a queue carries all that it can until the queue is gone. So a delay that stays level
// while the cuts take a third off the rate is the path's.
bool Queue::try_delay(const Load& load) {
  const Duration delay =
      wait([](const wire::Status& status) { return Duration(status.intake_wait_us); });
  sample_.delay = std::min(sample_.delay, delay);
  if (context_.now < sample_ends_) return false;
  sample_ends_ = context_.now + kShedAfter;
  sample_.bytes_per_s = flow_.rate().bytes_per_s;
  const Sample sample = std::exchange(sample_, {});
  // Behind a shut door a replica fetches at its link's pace, which keeps a true queue level. A
  // longer delay is a flood, which each replica puts to a test of its own.
  const bool doubtful = sample.delay > floor_ + kTarget && !load.shedding &&
                        sample.delay <= peers::Paths::kLongQueue &&
                        context_.membership.is_quorum(roster_.open());
  if (!doubtful ||
      std::chrono::abs(sample.delay - level_.delay) > std::min(sample.delay / 4, kTarget)) {
    level_ = doubtful ? sample : Sample{};
    level_samples_ = 0;
    return false;
  }
  level_.bytes_per_s = std::max(level_.bytes_per_s, sample.bytes_per_s);
  // Two samples are level also if a true queue has turned between them.
  if (++level_samples_ < 2 || 3 * sample.bytes_per_s >= 2 * level_.bytes_per_s) return false;
  TESSERA_MARK("level delay is no queue");
  floor_ = sample.delay;
  level_samples_ = 0;
  return true;
}

void Queue::find_floor(Duration met, const Load& load, Duration elapsed) {
  // It goes when the wait does. Under an overload that never happens, so there it is tried anew.
  peak_ = std::max(faded(peak_, weight_of(elapsed, kMemory)), met);
  floor_ = std::min(faded(floor_, load.shedding ? weight_of(elapsed, 20 * kMemory) : 0), peak_);
  if (!load.least_window || !flow_.few_sends() || !context_.membership.is_quorum(roster_.open()))
    loaded_ = context_.now;
  if (context_.now > loaded_ + kMemory / 2) floor_ = std::max(floor_, std::min(met, kShedAfter));
}

// A reply waits for each of its keepers, so the worst replica counts. A nearly full group tips over
// unless the first sign of a queue ends the room. But where a replica keeps stopping, a queue is
// gone in the next period, and only one that stands shows that links or processors are filling.
void Queue::find_pressure(Duration elapsed) {
  std::shift_right(worst_.begin(), worst_.end(), 1);
  worst_.front() = length_ - kTarget / 4;
  const double fade = 1 - weight_of(elapsed, kMemory);
  const auto pressure_of = [](Duration queue) { return 2.0 * queue / peers::Paths::kStanding; };
  pressure_ = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (!roster_.alive(id)) continue;
    const wire::Status& status = roster_[id].status;
    const Duration wait(status.intake_wait_us);
    if (Duration(status.delay_us.value_or(0)) > kJitter) stops_until_[id] = context_.now + kMemory;
    // While it is stopped again, its last word of a queue would pass for one that stands.
    if (context_.now >= stops_until_[id] || roster_.heard_within(id, elapsed))
      worst_.front() = std::max(worst_.front(), wait);
    const double sudden = std::max(sudden_[id] * fade, std::min(pressure_of(wait), 2.0));
    sudden_[id] = context_.now < stops_until_[id] ? 0 : sudden;
    pressure_ = std::max(pressure_, sudden_[id]);
  }
  standing_ = std::max(standing_ * fade, std::min(pressure_of(std::ranges::min(worst_)), 4.0));
  pressure_ = std::max(pressure_, standing_);
}

bool Queue::review(const Load& load, Duration elapsed) {
  // Waits are taken as work is done, so a stall makes none. A smaller window would not end it.
  const Duration least = std::exchange(least_pool_wait_, Duration::max());
  if (least != Duration::max()) pool_wait_ = least;
  if (least == Duration::max() && load.oldest == 0us) pool_wait_ = 0us;
  // Bodies may have to wait for the last entry's commit, and the next entry then takes them all.
  const Duration met = std::max(wait(whole_wait), pool_wait_ - load.commit_time);
  find_floor(met, load, elapsed);
  const bool misled = try_delay(load);
  length_ = std::max(met - floor_, 0us);
  if (length_ <= kTarget) within_target_ = context_.now;
  find_pressure(elapsed);
  return misled;
}

}  // namespace tessera::pace
