#include "tessera/replication/replica/fitness.h"

#include "tessera/base/hooks.h"

namespace tessera::replica {
namespace {

constexpr Duration kReviewPeriod = 400ms;
constexpr size_t kBodiesToJudgeHearing = 8;
constexpr int kCrowdedPeriodsToHandOver = 3;
// If leading is what crowds a machine, the lead would otherwise go round and round.
constexpr Duration kLeastTimeAsHeir = 5s;
// On equal disks one checkpoint may hold twice as much as another, and share more of its time with
// the log.
constexpr int kStuckCheckpointFactor = 3;

}  // namespace

Fitness::Fitness(peers::Context& context, const peers::Roster& roster, const Sharing& sharing,
                 bool heir)
    : context_(context),
      roster_(roster),
      sharing_(sharing),
      stays_until_(context.now + (heir ? kLeastTimeAsHeir : 0s)),
      next_try_(context.now),
      period_began_(context.now) {}

void Fitness::on_ordered(const bodies::Body& body) {
  ++ordered_;
  if (!body.from_client) ++second_hand_;
}

// While bodies wait for room, the leader's link is not what holds the group back. Its pool also
// drops some, which then come again through followers.
void Fitness::review_period(consensus::Leader& leader, bool room) {
  if (room) {
    if (context_.now < period_began_ + kReviewPeriod || ordered_ < kBodiesToJudgeHearing) return;
    check_hearing(leader);
    check_crowding(leader);
  } else {
    stays_until_ = context_.now + kLeastTimeAsHeir;
  }
  period_began_ = context_.now;
  ordered_ = second_hand_ = 0;
}

void Fitness::check_hearing(consensus::Leader& leader) {
  // A full pool turns away what it hears, and the next leader's would too.
  const uint64_t shed = context_.counters.bodies_shed;
  const bool sheds = std::exchange(shed_before_, shed) != shed;
  if (!sheds && 4 * second_hand_ > 3 * ordered_ && leader.hand_over(kNoReplica)) {
    TESSERA_MARK("leader is deaf to clients");
    context_.observer.note("handing over leadership: clients are not heard");
  }
}

// Every request passes through the leader, so it should not be the machine with the least room.
void Fitness::check_crowding(consensus::Leader& leader) {
  const ReplicaId better = sharing_.better_leader();
  crowded_periods_ = better != kNoReplica ? crowded_periods_ + 1 : 0;
  if (crowded_periods_ < kCrowdedPeriodsToHandOver || context_.now < stays_until_) return;
  if (!leader.fit_heir(better) || !leader.hand_over(better)) return;
  crowded_periods_ = 0;
  TESSERA_MARK("leader is crowded");
  context_.observer.note("handing over leadership: another replica keeps up better");
}

// If every quorum has a replica whose checkpoints are about as slow, no other leader would do
// better.
bool Fitness::checkpoint_is_stuck() const {
  const auto time_at = [&](ReplicaId id) {
    return roster_[id].status.checkpoint_ms.value_or(0) * 1ms;
  };
  const Duration own = time_at(context_.id) - 2 * context_.settings.election_timeout;
  ReplicaSet quicker = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (kStuckCheckpointFactor * time_at(id) < own) quicker |= only(id);
  }
  return context_.membership.is_quorum(quicker);
}

// A checkpoint that never ends slows the log to a trickle, while the log's own syncs look well.
void Fitness::check_room(consensus::Leader& leader, bool room) {
  if (!leader.takes_entries()) next_try_ = context_.now + context_.settings.election_timeout;
  if (room || context_.now < next_try_ || !checkpoint_is_stuck()) return;
  if (!leader.hand_over(kNoReplica)) return;
  TESSERA_MARK("leader's log is full");
  context_.observer.note("handing over leadership: the log stays full");
}

void Fitness::poll(consensus::Leader& leader, bool room) {
  review_period(leader, room);
  check_room(leader, room);
}

}  // namespace tessera::replica
