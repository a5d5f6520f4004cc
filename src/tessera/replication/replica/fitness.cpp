#include "tessera/replication/replica/fitness.h"

#include "tessera/base/hooks.h"
#include "tessera/replication/replica/admission.h"

namespace tessera::replica {
namespace {

constexpr Duration kReviewPeriod = 400ms;
constexpr size_t kBodiesToJudgeHearing = 8;
constexpr size_t kBodiesToJudgeCrowding = 200;
constexpr int kCrowdedPeriodsToHandOver = 3;
// The queue that one burst leaves has drained by then.
constexpr Duration kLongChoke = 2s;
// A narrow link's queue comes and goes with the clients' windows.
constexpr Duration kLongestRelief = 1s;
// If leading is what crowds a machine, the lead would otherwise go round and round.
constexpr Duration kLeastTimeAsHeir = 5s;
// Where a commit takes this many election timeouts, every log fills in turn while its checkpoint
// is written, and a hand-over takes several commits. So a full log gets that long to free itself.
constexpr int kSlowCommitTimeouts = 5;
constexpr int kCommitsToWait = 3;

}  // namespace

Fitness::Fitness(peers::Context& context, const peers::Roster& roster, const bodies::Pool& pool,
                 const Sharing& sharing, bool heir)
    : context_(context),
      roster_(roster),
      pool_(pool),
      sharing_(sharing),
      stays_until_(context.now + (heir ? kLeastTimeAsHeir : 0s)),
      had_room_(context.now),
      choked_since_(context.now),
      period_began_(context.now),
      shed_before_(pool.lapsed()) {}

void Fitness::on_ordered(const bodies::Body& body) {
  ++ordered_;
  if (!body.from_client) ++second_hand_;
}

void Fitness::review_period(consensus::Leader& leader) {
  if (context_.now < period_began_ + kReviewPeriod || ordered_ < kBodiesToJudgeHearing) return;
  check_hearing(leader);
  check_crowding(leader);
  period_began_ = context_.now;
  ordered_ = second_hand_ = 0;
}

void Fitness::check_hearing(consensus::Leader& leader) {
  // A full pool turns away what it hears, and a group that is held back lets it lapse. Followers
  // then offer it again, as they would to the next leader.
  const uint64_t shed = context_.counters.bodies_shed + pool_.lapsed();
  const bool sheds = std::exchange(shed_before_, shed) != shed;
  if (!sheds && 4 * second_hand_ > 3 * ordered_ && leader.hand_over(kNoReplica)) {
    TESSERA_MARK("leader is deaf to clients");
    context_.observer.note("handing over leadership: clients are not heard");
  }
}

// Every request passes through the leader, so it should not be the machine with the least room.
void Fitness::check_crowding(consensus::Leader& leader) {
  ReplicaId best = context_.id;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (sharing_.room(id) > sharing_.room(best)) best = id;
  }
  const bool crowded =
      ordered_ >= kBodiesToJudgeCrowding && 2 * sharing_.room_to_lead() < sharing_.room(best);
  crowded_periods_ = crowded ? crowded_periods_ + 1 : 0;
  if (crowded_periods_ < kCrowdedPeriodsToHandOver || !leader.fit_heir(best)) return;
  // Its room takes over a second to grow back, and a queue that has gone is no reason to leave.
  if (context_.now < stays_until_ || sharing_.leader_queued() < period_began_) return;
  crowded_periods_ = 0;
  if (!leader.hand_over(best)) return;
  TESSERA_MARK("leader is crowded");
  context_.observer.note("handing over leadership: another replica keeps up better");
}

void Fitness::watch_links() {
  if (roster_.paths().flooded()) flooded_ = context_.now;
  if (choked_[context_.id] < context_.now - kLongestRelief) choked_since_ = context_.now;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const wire::Status& status = roster_[id].status;
    if (!status.open || Duration(status.intake_wait_us) > Admission::kTarget)
      choked_[id] = context_.now;
  }
}

// Admission cuts the load to what a flooded leader's link carries. That leaves too few bodies to
// judge crowding by, and the queue makes every follower seem to trail.
void Fitness::check_link(consensus::Leader& leader) {
  if (choked_[context_.id] < std::max(choked_since_ + kLongChoke, stays_until_)) return;
  if (flooded_ < choked_since_) return;
  ReplicaSet clear = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (leader.fit_heir(id) && choked_[id] < context_.now - kLongChoke) clear |= only(id);
  }
  // Otherwise the next leader would wait for a narrow link too.
  if (!context_.membership.is_quorum(clear)) return;
  choked_since_ = context_.now;
  if (!leader.hand_over(static_cast<ReplicaId>(std::countr_zero(clear)))) return;
  TESSERA_MARK("leader's link is narrow");
  context_.observer.note("handing over leadership: it takes in less than its followers");
}

// A checkpoint that never ends fills the log, while the log's own syncs look well.
void Fitness::check_room(consensus::Leader& leader, bool room) {
  if (room || context_.at_disks_pace) had_room_ = context_.now;
  const Duration timeout = context_.settings.election_timeout;
  const Duration commit_time = leader.commit_time();
  const bool all_slow = commit_time > kSlowCommitTimeouts * timeout;
  if (context_.now < had_room_ + (all_slow ? kCommitsToWait * commit_time : 2 * timeout)) return;
  had_room_ = context_.now;
  if (!leader.hand_over(kNoReplica)) return;
  TESSERA_MARK("leader's log is full");
  context_.observer.note("handing over leadership: the log stays full");
}

void Fitness::poll(consensus::Leader& leader, bool room) {
  watch_links();
  check_link(leader);
  review_period(leader);
  check_room(leader, room);
}

}  // namespace tessera::replica
