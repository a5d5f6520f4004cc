#include "tessera/replication/pace/lead.h"

#include "tessera/base/hooks.h"

namespace tessera::pace {
namespace {

// The queue that one burst or one pause leaves has drained by then.
constexpr Duration kLongStall = 600ms;
// If leading is what crowds a machine, the lead would otherwise go round and round.
constexpr Duration kLeastTimeAsHeir = 5s;
// Whether clients are heard is judged over this time, and at least this many bodies.
constexpr Duration kTimeToJudgeHearing = 400ms;
constexpr size_t kBodiesToJudgeHearing = 8;

}  // namespace

Lead::Lead(peers::Context& context, const peers::Roster& roster, const bodies::Pool& pool,
           const Lags& lags, bool heir)
    : context_(context),
      roster_(roster),
      pool_(pool),
      lags_(lags),
      stays_until_(context.now + (heir ? kLeastTimeAsHeir : 0s)) {}

void Lead::on_ordered(const bodies::Body& body) {
  ++ordered_;
  if (!body.from_client) ++second_hand_;
}

void Lead::check_delay(consensus::Leader& leader, bool light) {
  const Duration elapsed =
      std::min(context_.now - std::exchange(polled_, context_.now), context_.settings.heartbeat);
  // Under a light load a busy machine is the likelier cause, and any heir would meet that too. So
  // the stall must then hold the load back, and for three times as long.
  const bool counts =
      contains(lags_.stalling(), context_.id) && (!light || roster_.grant().grant.sheds());
  stalled_ += (counts ? elapsed : -elapsed) / (light ? 3 : 1);
  stalled_ = std::clamp<Duration>(stalled_, 0us, kLongStall);
  if (stalled_ < kLongStall || context_.now < stays_until_) return;
  ReplicaSet heirs = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (leader.fit_heir(id)) heirs |= only(id);
  }
  const ReplicaId heir = lags_.soundest(heirs & ~lags_.stalling());
  if (heir == kNoReplica || !leader.hand_over(heir)) return;
  stalled_ = 0us;
  TESSERA_MARK("leader is crowded");
  context_.observer.note("handing over leadership: another replica keeps up better");
}

void Lead::check_hearing(consensus::Leader& leader) {
  if (context_.now < counted_since_ + kTimeToJudgeHearing || ordered_ < kBodiesToJudgeHearing)
    return;
  // A full pool turns away what it hears, and a group that is held back lets it lapse. Followers
  // then offer it again, as they would to the next leader.
  const uint64_t shed = context_.counters.bodies_shed + pool_.lapsed();
  const bool sheds = std::exchange(shed_before_, shed) != shed;
  if (!sheds && 4 * second_hand_ > 3 * ordered_ && leader.hand_over(kNoReplica)) {
    TESSERA_MARK("leader is deaf to clients");
    context_.observer.note("handing over leadership: clients are not heard");
  }
  counted_since_ = context_.now;
  ordered_ = second_hand_ = 0;
}

// A checkpoint that never ends fills the log, while the log's own syncs look well.
void Lead::check_room(consensus::Leader& leader, bool room) {
  if (room || context_.at_disks_pace) had_room_ = context_.now;
  const Duration timeout = context_.settings.election_timeout;
  // Where a commit takes this long, every log fills in turn while its checkpoint is written, and a
  // hand-over takes several commits. So a full log gets that long to free itself.
  const bool all_slow = leader.commit_time() > 5 * timeout;
  if (context_.now < had_room_ + (all_slow ? 3 * leader.commit_time() : 2 * timeout)) return;
  had_room_ = context_.now;
  if (!leader.hand_over(kNoReplica)) return;
  TESSERA_MARK("leader's log is full");
  context_.observer.note("handing over leadership: the log stays full");
}

void Lead::poll(consensus::Leader& leader, bool light, bool room) {
  check_delay(leader, light);
  check_hearing(leader);
  check_room(leader, room);
}

}  // namespace tessera::pace
