#include "tessera/replication/replica/shedding.h"

namespace tessera::replica {
namespace {

// Replicas that have all restarted remember no grant, nor when they stopped. Callers seldom wait
// more than a few seconds.
Duration outage(const peers::Context& context, const peers::Roster& roster) {
  if (context.commit == Index{}) return 0us;
  if (roster.grant().term == Term{}) return 5 * Shedding::kPatience;
  return context.now - roster.commit_moved();
}

}  // namespace

Shedding::Shedding(const peers::Context& context, const peers::Roster& roster)
    : context_(context),
      roster_(roster),
      settles_(context.now + kPatience / 2),
      excuse_(outage(context, roster)),
      calm_(roster.grant().grant.sheds() ? Instant::min() : context.now),
      quorum_open_(context.now),
      applied_at_(context.now) {}

Duration Shedding::standstill() {
  std::array<Index, kMaxReplicas> applied{};
  for (ReplicaId id = 0; id < context_.size(); ++id) applied[id] = roster_[id].status.applied;
  std::ranges::sort(applied, std::greater());
  const Index quorums = applied[context_.membership.quorum() - 1];
  if (std::exchange(applied_, quorums) != quorums || quorums >= roster_[context_.id].status.last) {
    applied_at_ = context_.now;
  }
  // A hollow replica applies nothing for long.
  return std::min(context_.now - applied_at_,
                  context_.now - roster_.commit_moved() + kPatience / 2);
}

bool Shedding::lost_a_peer() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id && roster_.heard_within(id, 2 * kPatience) && roster_[id].heard <= calm_)
      return true;
  }
  return false;
}

void Shedding::review(const Load& load, Duration elapsed, wire::Grant& grant) {
  const Instant now = context_.now;
  const bool full = now < load.queued + std::max(kPatience / 4, 2 * load.commit_time);
  const bool drains = full || now < settles_;
  if (!drains) calm_ = now;
  // Without a quorum that takes bodies, the group is at first recovering rather than overloaded.
  if (context_.membership.is_quorum(grant.open)) quorum_open_ = now;
  if (quorum_open_ < now) {
    excuse_ = std::max(excuse_, std::min(now - quorum_open_ + load.commit_time, kPatience));
  }
  // Reviews pause while no quorum is heard. A delay that follows such a silence is a longer path,
  // which holds up both the calls and this grant.
  const Duration delay = roster_.paths().link_queue();
  if (elapsed > kShedAfter && delay > kShedAfter)
    on_stall(std::min(elapsed + 2 * delay, kPatience));
  excuse_ =
      std::max({excuse_ - elapsed / (drains ? wire::kExcuseFadesOver : 1),
                load.commit_time - load.queue, standstill(), roster_.paths().recent_silence()});
  // A delay that proves to be a queue leaves no excuse behind.
  const Duration excuse = std::max(excuse_, load.on_trial);
  // Those that are left may be far. It takes a round trip to find that their delay is no queue, and
  // another until clients hear of it through them.
  const Duration patience = lost_a_peer() ? kPatience + 2 * roster_.distance()
                            : load.light  ? kPatience
                                          : kShedAfter;
  const Duration limit = std::max({patience, kShedAfter + excuse / 2, excuse * 3 / 2});
  grant.shed_after_ms = full ? std::min<int64_t>(limit / 1ms, 60'000) : wire::Grant::kNoShedding;
}

}  // namespace tessera::replica
