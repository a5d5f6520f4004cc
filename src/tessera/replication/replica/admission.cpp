#include "tessera/replication/replica/admission.h"

#include <cmath>

#include "tessera/base/hooks.h"

namespace tessera::replica {

Admission::Admission(const peers::Context& context, const peers::Roster& roster)
    : context_(context),
      roster_(roster),
      began_(context.now),
      reviewed_(context.now),
      excuse_(context.commit == Index{} ? 0us : context.now - roster.commit_moved()),
      quorum_open_(context.now),
      applied_at_(context.now) {}

void Admission::on_ordered(const bodies::Body& body) {
  most_used_ = std::max(most_used_, body.demand.used_bytes);
  used_sum_ += 1.0 * body.demand.used_bytes * body.ref.shape.size();
  bytes_ += body.ref.shape.size();
  sends_ += body.demand.senders;
  least_pool_wait_ = std::min(least_pool_wait_, context_.now - std::max(body.first_seen, began_));
}

Duration Admission::group_queue() const {
  std::array<Duration, kMaxReplicas> queues;
  queues.fill(Duration::max());
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& status = roster_[id].status;
    if (!roster_.alive(id) || !roster_.votes(id)) continue;
    queues[id] = Duration(status.intake_wait_us) + Duration(status.work_wait_us);
    // It has stopped taking in what the others take, so the queue is what it has yet to fetch.
    if (!status.open) queues[id] = std::max(queues[id], 4 * kTarget);
  }
  std::ranges::sort(queues);
  const Duration quorums = queues[context_.membership.quorum() - 1];
  return std::max(quorums == Duration::max() ? 0us : quorums, roster_.paths().intake_wait());
}

void Admission::set_window(Duration queue, Duration commit_time, size_t clients,
                           wire::Grant& grant) {
  const Duration unqueued = std::max(commit_time - queue, 0us) + 2 * roster_.distance() + kPeriod;
  // Small bodies make a queue by their number, and a smaller window would only make them smaller.
  // So for those the rest acts first.
  const double smallness = std::max(1 - 4 * send_bytes_ / wire::kFullBodyBytes, 0.0);
  const auto target =
      std::chrono::duration_cast<Duration>(kTarget * (clients > 1 ? 1 + smallness : 1));
  const double factor = 1.0 * (unqueued + target) / (unqueued + queue);
  double window = grant.window_bytes;
  if (queue > kTarget) queued_ = context_.now;
  if (queue >= kTarget / 4) stirred_ = context_.now;
  if (queue <= target) {
    // Bodies that were sent under an earlier, larger window say nothing of this one.
    const double used = std::min<double>(most_used_, window);
    // Slow syncs need a large window and make no queue.
    const bool spare =
        queue < kTarget / 4 && context_.now > std::min(queued_ + kMemory, stirred_ + kMemory / 5);
    const double idle = 1.0 * kIdleBytes / clients;
    if (!spare) {
      window = std::max(window, used * factor);
    } else if (context_.now < queued_ + 4 * kMemory) {
      // Clients may have a backlog, and a slow link must show its queue before they send it all.
      window *= 1.08;
    } else if (2 * recent_use_ < window) {
      window = std::max({window, idle, kHeadroom * recent_use_});
    } else {
      window = std::max(window, 2.5 * used);
    }
    window = std::min(window, std::max(idle, kHeadroom * recent_use_));
  } else if (queue < last_queue_ - kPeriod / 2) {
    // What a stall has left is draining.
  } else if (context_.now - queue - unqueued > cut_ || queue > 2 * queue_at_cut_) {
    // Only a body that came after the last cut shows its effect, unless it was far too small.
    TESSERA_MARK("window cut");
    window = std::min(window, 2 * usual_use_) * std::clamp(factor, 0.25, 0.9);
    cut_ = context_.now;
    queue_at_cut_ = queue;
  }
  grant.window_bytes =
      std::clamp<double>(window, std::max<size_t>(kLeastBytes / clients, 64), kMostBytes);
}

void Admission::set_pace(Duration queue, Duration commit_time, Duration elapsed, size_t clients,
                         wire::Grant& grant) {
  const double weight = std::min(elapsed / (4.0 * kPeriod), 1.0);
  sends_per_s_ += (sends_ / (elapsed / 1.0s) - sends_per_s_) * weight;
  if (sends_ > 0) send_bytes_ += (1.0 * bytes_ / sends_ - send_bytes_) * weight;
  smooth_queue_ += std::chrono::duration_cast<Duration>((queue - smooth_queue_) * weight);

  const auto budget = static_cast<double>(context_.settings.bodies_per_s);
  const Duration fair = Duration(1s) * clients / context_.settings.bodies_per_s;
  // The relays share the work, and the gap bounds what a rush sends them before it hears a grant.
  const Duration longest = std::clamp<Duration>(fair / 4, kLongestGap, kShedAfter);
  // Beside a slow commit a longer wait costs little, and bodies would pile up behind it.
  grant.gap_us = std::max(std::min(fair, longest), std::min(commit_time / 8, kShedAfter)).count();
  // With a rest of one turn, clients come back as fast as they are served.
  best_sends_per_s_ =
      std::max(best_sends_per_s_ * std::exp(-(0.5 * elapsed / kMemory)), sends_per_s_);
  const double turn_us = 1e6 * clients / std::max(0.8 * best_sends_per_s_, budget);
  // On slow links even that is too fast, and the queue stays.
  const bool slow = queue > 3 * kTarget && best_sends_per_s_ < budget;
  const double drift = slow ? 2 : queue < kTarget ? -2 : 0;
  stretch_ = std::clamp(stretch_ * std::exp(drift * elapsed / kMemory), 1.0, 8.0);
  grant.rest_us =
      std::min(turn_us * (std::clamp(1.0 * queue / kTarget - 0.5, 0.0, 1.25) + stretch_ - 1), 1e9);
  // Whatever the load, since a rush would otherwise begin with a multicast from every client.
  grant.relay = fair > kLongestGap * (grant.relay ? 1 : 2) &&
                context_.settings.spread == Spread::kMulticast;
}

// Where replicas have to wait for a processor there is always a queue, and no cut shortens it.
Duration Admission::less_noise(Duration queue, Duration elapsed, size_t clients,
                               const wire::Grant& grant) {
  const bool next_to_nothing = grant.window_bytes * clients <= 2 * kLeastBytes &&
                               sends_per_s_ < context_.settings.bodies_per_s / 4.0 &&
                               context_.membership.is_quorum(grant.open);
  if (!next_to_nothing) loaded_ = context_.now;
  noise_ -= std::chrono::duration_cast<Duration>(noise_ * (0.05 * elapsed / kMemory));
  if (context_.now > loaded_ + kMemory / 2) noise_ = std::max(noise_, std::min(queue, kShedAfter));
  return std::max(queue - noise_, 0us);
}

Duration Admission::standstill() {
  std::array<Index, kMaxReplicas> applied{};
  for (ReplicaId id = 0; id < context_.size(); ++id) applied[id] = roster_[id].status.applied;
  std::ranges::sort(applied, std::greater());
  const Index quorums = applied[context_.membership.quorum() - 1];
  if (std::exchange(applied_, quorums) != quorums || quorums >= roster_[context_.id].status.last) {
    applied_at_ = context_.now;
  }
  // A hollow replica applies nothing for long.
  return std::min(context_.now - applied_at_, context_.now - roster_.commit_moved() + kMemory);
}

void Admission::set_shedding(Duration commit_time, Duration elapsed, wire::Grant& grant) {
  const bool full = context_.now < queued_ + kMemory;
  const bool drains = full || context_.now < began_ + kMemory;
  // Without a quorum that takes bodies, the group is recovering rather than overloaded.
  if (context_.membership.is_quorum(grant.open)) quorum_open_ = context_.now;
  const Duration shut = context_.now - quorum_open_;
  if (shut > 0us) excuse_ = std::max(excuse_, shut + commit_time);
  excuse_ = std::max({excuse_ - elapsed / (drains ? kExcuseFadesOver : 1),
                      commit_time - smooth_queue_, standstill()});
  // A queue at so small a load shows a busy machine more often than a rush, and is waited out.
  const bool light =
      bytes_per_s_ < kIdleBytes && best_sends_per_s_ < context_.settings.bodies_per_s / 4.0;
  const Duration limit = std::max(kShedAfter + std::max(excuse_, 0us) / 2, excuse_ * 3 / 2) +
                         (light ? 2 * kMemory : 0us);
  grant.shed_after_ms = full ? std::min<int64_t>(limit / 1ms, 60'000) : wire::Grant::kNoShedding;
}

void Admission::review(bool backlog, Duration commit_time, size_t clients, wire::Grant& grant) {
  const Duration elapsed = std::max(context_.now - std::exchange(reviewed_, context_.now), kPeriod);
  const double fade = std::exp(-(1.0 * elapsed / kMemory));
  recent_use_ = std::max<double>(recent_use_ * fade, most_used_);
  if (bytes_ > 0) usual_use_ = used_sum_ / bytes_;
  bytes_per_s_ +=
      (bytes_ / (elapsed / 1.0s) - bytes_per_s_) * std::min(elapsed / (8.0 * kPeriod), 1.0);

  // Waits are taken as work is done, so a stall makes none. A smaller window would not end it.
  if (bytes_ > 0 || !backlog) pool_wait_ = bytes_ > 0 ? least_pool_wait_ : 0us;
  // Bodies may have to wait for the last entry's commit, and the next entry then takes them all.
  const Duration queue =
      less_noise(std::max(group_queue(), pool_wait_ - commit_time), elapsed, clients, grant);
  set_window(queue, commit_time, clients, grant);
  set_pace(queue, commit_time, elapsed, clients, grant);
  set_shedding(commit_time, elapsed, grant);
  grant.commit_ms = std::min<Duration>(commit_time, 1s) / 1ms;
  most_used_ = 0;
  used_sum_ = 0;
  bytes_ = sends_ = 0;
  least_pool_wait_ = Duration::max();
  last_queue_ = queue;
}

}  // namespace tessera::replica
