#include "tessera/replication/replica/admission.h"

#include <cmath>

#include "tessera/base/hooks.h"

namespace tessera::replica {

Admission::Admission(const peers::Context& context, const peers::Roster& roster)
    : context_(context), roster_(roster), began_(context.now), reviewed_(context.now) {
  if (roster.grant().busy) best_sends_per_s_ = context.settings.bodies_per_s;
}

void Admission::on_ordered(const bodies::Body& body) {
  most_used_ = std::max(most_used_, body.demand.used_bytes);
  used_sum_ += 1.0 * body.demand.used_bytes * body.ref.shape.size();
  bytes_ += body.ref.shape.size();
  sends_ += body.demand.senders;
  if (body.demand.shed > 0) {
    detour_.on_shed(context_.now);
    overloaded_ = context_.now;
  }
  least_pool_wait_ = std::min(least_pool_wait_, context_.now - std::max(body.first_seen, began_));
}

Duration Admission::at_quorum(Duration (*queue_of)(const wire::Status&)) const {
  std::array<Duration, kMaxReplicas> queues;
  queues.fill(Duration::max());
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (roster_.alive(id) && roster_.votes(id)) queues[id] = queue_of(roster_[id].status);
  }
  std::ranges::sort(queues);
  const Duration quorums = queues[context_.membership.quorum() - 1];
  return std::max(quorums == Duration::max() ? 0us : quorums, roster_.paths().intake_wait());
}

Duration Admission::group_queue() const {
  return at_quorum([](const wire::Status& status) {
    // The queue into it is its own snapshot's, and sales have their share of that link.
    if (status.hollow()) return Duration(status.work_wait_us);
    const Duration queue = Duration(status.work_wait_us) + Duration(status.intake_wait_us);
    // It has stopped taking in what the others take, so the queue is what it has yet to fetch.
    return status.open ? queue : std::max(queue, 4 * kTarget);
  });
}

Duration Admission::less_detour(Duration queue, wire::Grant& grant) {
  const Duration delay =
      at_quorum([](const wire::Status& status) { return Duration(status.intake_wait_us); });
  if (queued_ < context_.now - kMemory) calm_quota_ = grant.quota_bytes;
  const Duration known = detour_.length();
  // Behind a shut door a replica fetches at its link's pace, which keeps a true queue level.
  const Duration tried = context_.membership.is_quorum(grant.open) ? delay : std::min(delay, known);
  if (detour_.review(tried, roster_.all_alive(), bytes_per_s_, context_.now)) {
    shedding_.on_stall(peers::Paths::kStallPerStep * (delay - known));
    grant.quota_bytes = std::max(grant.quota_bytes, calm_quota_);
    queued_ = Instant::min();
  }
  grant.longer_path_ms = detour_.length() / 1ms;
  return std::max(queue - detour_.length(), 0us);
}

bool Admission::has_room() const {
  return light_ && few_clients() && overloaded_ < context_.now - 2 * kMemory;
}

// What waits for a sync is in no queue, and a cut that left it no room would starve a light load.
size_t Admission::least_bytes() const {
  if (!has_room()) return kLeastBytes;
  const Duration sync_time = Duration(roster_[context_.id].status.strain_us) -
                             roster_.paths().mean_queue_from(roster_.all_alive());
  const Duration counted = std::clamp<Duration>(sync_time, 0us, kLongestSync);
  return std::max<size_t>(kLeastBytes, counted / 1ms * kSlowestBytesPerMs);
}

// What a stall has held up comes all at once, and would pass for the start of a rush.
void Admission::weigh_load(Duration elapsed) {
  const double most_sends_per_s = context_.settings.bodies_per_s / 4.0;
  const double taken_s = std::max(1.0 * bytes_ / kIdleBytes, sends_ / most_sends_per_s);
  const double allowed_s = 2 * shedding_.excuse() / 1.0s;
  burst_s_ = std::clamp<double>(burst_s_ + taken_s - elapsed / 1.0s, 0.0, allowed_s);
  light_ = (bytes_per_s_ < kIdleBytes && best_sends_per_s_ < most_sends_per_s) ||
           (light_ && few_clients() && burst_s_ < allowed_s);
}

// A busy machine makes such queues several times a second, and the window would never grow back.
bool Admission::is_a_hiccup(Duration queue) {
  if (queue <= kTarget) unqueued_ = context_.now;
  if (context_.now > unqueued_ + kMemory) overloaded_ = context_.now;
  return has_room() && queue < Shedding::kShedAfter && context_.now < unqueued_ + kHiccup;
}

void Admission::set_window(Duration queue, bool held_back, Duration commit_time, size_t clients,
                           wire::Grant& grant) {
  const Duration unqueued = std::max(commit_time - queue, 0us) + 2 * roster_.distance() + kPeriod;
  const double factor = 1.0 * (unqueued + kTarget) / (unqueued + queue);
  double quota = grant.quota_bytes;
  if (queue > kTarget || held_back) queued_ = context_.now;
  if (queue >= kTarget / 4) stirred_ = context_.now;
  if (queue <= kTarget && !held_back) {
    // Slow syncs need a large window and make no queue, so with none it grows whatever is used.
    const bool spare = context_.now > std::min(queued_ + kMemory, stirred_ + kMemory / 5) &&
                       stirred_ < context_.now;
    // Bodies that were sent under an earlier, larger window say nothing of this one.
    const double used = std::min<double>(most_used_, quota);
    // In a stall clients would otherwise send all that they have. This is fourfold in each commit.
    const double idle = 1.0 * kIdleBytes / clients;
    const double growth =
        quota < idle ? kGrowth
                     : std::min(kGrowth, 1 + 1.4 * kPeriod / std::max(commit_time, kPeriod));
    quota = std::min(spare ? quota * growth : std::max(quota, used * factor),
                     std::max(idle, kHeadroom * recent_use_));
  } else if (queue <= kTarget || queue < last_queue_ - kPeriod / 2) {
    // No cut would end a stall, or is needed while what it has left drains.
  } else if (context_.now - queue - unqueued > cut_ || queue > 2 * queue_at_cut_) {
    // Only a body that came after the last cut shows its effect, unless it was far too small.
    TESSERA_MARK("window cut");
    quota = std::min(quota, 2 * usual_use_) * std::clamp(factor, 0.25, 0.9);
    cut_ = context_.now;
    queue_at_cut_ = queue;
  }
  const size_t least = std::max<size_t>(least_bytes() / clients, 16);
  grant.quota_bytes = std::clamp<double>(std::ceil(quota), least, kMostBytes);
  // Thin clients may put more into the relays' queues, since one datagram is cheaper than two.
  const double queueable = bytes_per_s_ * (wire::kRelayQueue / 1.0s) / clients + wire::kBodyCharge;
  grant.window_bytes = std::max<double>(
      grant.quota_bytes, grant.relay ? std::min<double>(queueable, wire::kThinBytes) : 0);
}

// A reply waits for each of its keepers, so the worst replica counts, and not only the quorum. Its
// queue is also the first sign that the group is nearly full.
void Admission::note_worst_queue(Duration queue, Duration elapsed) {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (roster_.alive(id)) queue = std::max(queue, Duration(roster_[id].status.intake_wait_us));
  }
  worst_queue_ = std::max(worst_queue_ * std::exp(-(1.0 * elapsed / kMemory)),
                          std::min(1.0 * queue / peers::Paths::kStanding, 1.0));
}

void Admission::set_pace(Duration commit_time, size_t clients, wire::Grant& grant) {
  const Duration fair = Duration(1s) * clients / context_.settings.bodies_per_s;
  // The relays share the work, and the gap bounds what a rush sends them before it hears a grant.
  const Duration longest = std::max<Duration>(fair / 4, kLongestGap);
  const auto shared = std::chrono::duration_cast<Duration>(fair * gap_part());
  // Beside a slow commit a longer wait costs little, and bodies would pile up behind it.
  const Duration gap =
      std::max(std::min(shared, longest), std::min(commit_time / 8, Shedding::kShedAfter));
  grant.gap_us = std::min(gap, kMemory / 2).count();
  // Whatever the load, since a rush would otherwise begin with a multicast from every client.
  grant.relay =
      fair > kLongestGap * (grant.relay ? 1 : 2) && context_.settings.spread == Spread::kMulticast;
}

// Where replicas have to wait for a processor there is always a queue, and no cut shortens it.
Duration Admission::less_noise(Duration queue, Duration elapsed, size_t clients,
                               const wire::Grant& grant) {
  const bool next_to_nothing = grant.quota_bytes * clients <= 2 * least_bytes() &&
                               sends_per_s_ < context_.settings.bodies_per_s / 4.0 &&
                               context_.membership.is_quorum(grant.open);
  if (!next_to_nothing) loaded_ = context_.now;
  noise_ -= std::chrono::duration_cast<Duration>(noise_ * (0.05 * elapsed / kMemory));
  if (context_.now > loaded_ + kMemory / 2)
    noise_ = std::max(noise_, std::min(queue, Shedding::kShedAfter));
  return std::max(queue - noise_, 0us);
}

void Admission::review(Duration oldest, Duration commit_time, size_t clients, wire::Grant& grant) {
  const Duration elapsed = std::max(context_.now - std::exchange(reviewed_, context_.now), kPeriod);
  const double fade = std::exp(-(1.0 * elapsed / kMemory));
  recent_use_ = std::max<double>(recent_use_ * fade, most_used_);
  if (bytes_ > 0) usual_use_ = used_sum_ / bytes_;
  const double weight = std::min(elapsed / (8.0 * kPeriod), 1.0);
  bytes_per_s_ += (bytes_ / (elapsed / 1.0s) - bytes_per_s_) * weight;
  sends_per_s_ += (sends_ / (elapsed / 1.0s) - sends_per_s_) * weight;
  best_sends_per_s_ = std::max(best_sends_per_s_ * fade, sends_per_s_);

  // Waits are taken as work is done, so a stall makes none. A smaller window would not end it.
  if (bytes_ > 0 || oldest == 0us) pool_wait_ = bytes_ > 0 ? least_pool_wait_ : 0us;
  // Bodies may have to wait for the last entry's commit, and the next entry then takes them all.
  const Duration met = std::max(less_detour(group_queue(), grant), pool_wait_ - commit_time);
  const Duration over_noise = less_noise(met, elapsed, clients, grant);
  weigh_load(elapsed);
  const Duration queue = is_a_hiccup(over_noise) ? 0us : over_noise;
  smooth_queue_ += std::chrono::duration_cast<Duration>((queue - smooth_queue_) * weight);
  note_worst_queue(queue, elapsed);
  set_pace(commit_time, clients, grant);
  // The log has no room, or the repliers have none. Entries are otherwise a heartbeat apart at
  // most.
  const bool held_back = std::min(oldest, context_.now - began_) > 2 * context_.settings.heartbeat;
  set_window(queue, held_back, commit_time, clients, grant);
  shedding_.review({queued_, commit_time, smooth_queue_, light_, detour_.on_trial(context_.now)},
                   elapsed, grant);
  grant.commit_ms = std::min<Duration>(commit_time, 1s) / 1ms;
  most_used_ = 0;
  used_sum_ = 0;
  bytes_ = sends_ = 0;
  least_pool_wait_ = Duration::max();
  last_queue_ = queue;
}

}  // namespace tessera::replica
