#include "tessera/replication/consensus/leader.h"

#include "tessera/base/hooks.h"

namespace tessera::consensus {
namespace {

// The part of the log's budget that may wait for a hollow replica.
constexpr uint64_t kWaitingShare = 256;
// If voting was slow, entries follow the first footholds at once, which saves a round trip. The
// very first may find the follower's apply thread busy.
constexpr int kEagerOffers = 3;
// A follower that takes a foothold asks for the entries after it, and then for their bodies. A new
// leader would need those round trips too, and an election's.
constexpr int kTripsFromFoothold = 3;
// In election timeouts. Sales pause for no longer because an heir is farther than the quorum.
constexpr int kLongestWaitForHeir = 6;
// The doubt about the time falls by more than this only when the clocks are settled.
constexpr uint32_t kDoubtJitterMs = 500;

}  // namespace

Leader::Leader(Parts& parts, Duration voting_took, std::vector<Ballot> ballots)
    : parts_(parts),
      streams_(parts),
      ballots_(std::move(ballots)),
      era_(parts.context.random() | 1),
      breaks_seen_(parts.roster.breaks()),
      known_by_(parts.context.now +
                std::min(voting_took, 4 * parts.context.settings.election_timeout)),
      last_progress_(known_by_),
      solid_seen_(parts.context.solid),
      foothold_due_(parts.context.now + parts.context.settings.election_timeout - voting_took),
      offers_with_entries_(voting_took > parts.context.settings.election_timeout ? kEagerOffers
                                                                                 : 0) {
  no_op_ = propose({});
}

Index Leader::propose(wire::Entry entry, bool keeps_time) {
  follow_clocks_back();
  const RaftLog& log = parts_.log;
  const peers::Reading now =
      parts_.roster.time().value_or(peers::Reading{log.last_time(), log.last_doubt_ms()});
  if (now.time > log.last_time() + peers::kMostClockGapMs) tell_time_before_step();
  entry.time = std::max(log.last_time(), now.time);
  const UnixMs latest = std::max(entry.time, now.time + now.doubt_ms);
  entry.doubt_ms = static_cast<uint32_t>(std::min<UnixMs>(latest - entry.time, UINT32_MAX));
  // These come after the doubt, which is only about the clocks, and which no earlier format has.
  if (keeps_time && entry.time < log.last_time() + kTellTimeMs) entry.time = log.last_time();
  // Each election would otherwise split the gap that this outage is to leave in the log.
  if (lacks_a_state()) entry.time = log.last_time();
  return append(std::move(entry));
}

void Leader::tell_time() {
  peers::Context& context = parts_.context;
  const std::optional<UnixMs> now = time();
  if (!now) return;
  const UnixMs last = parts_.log.last_time();
  // A time that the log has reached is one whose entry the service has yet to see.
  const UnixMs awaited = context.awaits_time > last ? context.awaits_time.value_or(0) : UINT64_MAX;
  const UnixMs due = std::max(*now, std::min(awaited, last + kTellTimeMs));
  if (!context.due(context.now + std::chrono::milliseconds(due - *now))) return;
  // A group that rests wakes for this one entry.
  context.busy_until = std::max(context.busy_until, context.now);
  if (parts_.roster.quorum_awake()) propose({});
}

void Leader::follow_clocks_back() {
  const std::optional<UnixMs> time =
      parts_.roster.clocks().set_back_from(parts_.log.last_time() + untold_ms());
  if (!time || !takes_entries()) return;
  TESSERA_MARK("log time set back");
  parts_.context.observer.note("setting log time back, as a majority's clocks have been");
  tell_time_before_step();
  append({.time = *time});
}

// The time that holds have aged since the last entry. If that one is over a second old, the group
// has been out, and none has aged.
UnixMs Leader::untold_ms() const {
  const peers::Context& context = parts_.context;
  if (!told_at_ || !context.awaits_time || context.now - *told_at_ > 1s) return 0;
  return static_cast<UnixMs>((context.now - *told_at_) / 1ms);
}

// The entry that follows a step of the clocks ages no hold, so that time would be lost.
void Leader::tell_time_before_step() {
  const UnixMs passed_ms = untold_ms();
  if (passed_ms == 0) return;
  append({.time = parts_.log.last_time() + passed_ms, .doubt_ms = parts_.log.last_doubt_ms()});
}

// A leader that is restored with its memory goes on in its term, with peers that it had not been
// hearing. Only a new era then tells its entries from the lost ones, once the log is trimmed. Its
// random numbers were restored too, so they are not enough.
void Leader::renew_era() {
  const uint64_t breaks = parts_.roster.breaks();
  if (std::exchange(breaks_seen_, breaks) == breaks) return;
  Bytes seed = encode(era_, parts_.log.chain_at(parts_.log.last()), parts_.context.wall_clock);
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    Writer(seed).put(parts_.roster[id].status.sent_us);
  }
  era_ = era_of_same_leader(era_, digest_of(seed).words[0]);
}

Index Leader::append(wire::Entry entry) {
  RaftLog& log = parts_.log;
  entry.term = parts_.context.term;
  if (entry.membership) entry.membership->since = log.last() + 1;
  entry.rules = std::max(entry.rules, parts_.context.format);
  watch_.note(parts_.context.now, parts_.context.commit, log.last());
  const bool ends_outage = watch_.note_append(parts_.context.now, log.last_time(), entry.time);
  // The log had gone by the earliest clock, so it may now leap to a later one.
  const bool settles = entry.time > log.last_time() &&
                       log.last_doubt_ms() > uint64_t{entry.doubt_ms} + kDoubtJitterMs;
  const uint64_t most_gap_ms = parts_.context.wants_steps ? 0 : peers::kMostClockGapMs;
  if ((ends_outage || settles || entry.time > log.last_time() + most_gap_ms) &&
      log.last_time() != parts_.context.unmarked_gap_from && !TESSERA_PLANTED("gap_unmarked")) {
    entry.rules |= wire::Entry::kStepped;
  }
  if (entry.time != log.last_time()) told_at_ = parts_.context.now;
  entry.ballots = std::exchange(ballots_, {});
  if (entry.rules % wire::Entry::kStepped >= kManyErasFormat) renew_era();
  entry.chain.era = era_;
  entry.chain.hash = entry.hash_after(log.chain_at(log.last()));
  const EntryPtr held = log.hold(std::move(entry), log.last() + 1, true);
  log.append(held);
  parts_.named(held);
  if (!timed_) timed_.emplace(held->index, parts_.context.now);
  return held->index;
}

std::optional<UnixMs> Leader::time() const {
  const std::optional<peers::Reading> now = parts_.roster.time();
  return now ? std::optional(now->time) : std::nullopt;
}

bool Leader::lacks_a_state() const {
  const peers::Roster& roster = parts_.roster;
  return parts_.context.hollow &&
         (roster.whole() & roster.all_alive() & parts_.context.others()) == 0;
}

bool Leader::under_way() const {
  const peers::Context& context = parts_.context;
  if (context.commit >= no_op_) return true;
  // With quick disks the commit follows at once.
  if (commit_time() < context.settings.heartbeat) return false;
  ReplicaSet have_it = 0;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    if (parts_.roster.votes(id) && peer.header.term == context.term &&
        peer.status.appended >= no_op_) {
      have_it |= only(id);
    }
  }
  return context.membership.is_quorum(have_it);
}

uint64_t Leader::quorum_room() const {
  const peers::Context& context = parts_.context;
  const ReplicaSet whole = parts_.roster.healthy() & parts_.roster.whole();
  if (whole == parts_.roster.healthy() || context.membership.is_quorum(whole)) return UINT64_MAX;
  // It shrinks with that replica's pace, since a new leader commits nothing until all of it is in.
  const auto unpaced = static_cast<double>(unpaced_memory(context.settings));
  const double left = std::clamp(2 - parts_.log.memory_bytes() / unpaced, 0.0, 1.0);
  auto room = static_cast<uint64_t>(1 + left * left * context.settings.log_bytes / kWaitingShare);
  for (Index index = context.commit + 1; index <= parts_.log.last(); ++index) {
    const HeldEntry& entry = *parts_.log.at(index);
    room -= std::min(room, std::max<uint64_t>(entry.body_bytes(), entry.memory_bytes()));
  }
  return room;
}

// Hosts would otherwise go on taking that name for the sign of an old cluster file. No vote
// changes.
void Leader::record_moves_back() {
  const peers::Context& context = parts_.context;
  const peers::Roster& roster = parts_.roster;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (!roster.moved_back(id) || !roster.alive(id) || !takes_entries() ||
        context.solid < std::max(no_op_, context.membership.since)) {
      continue;
    }
    std::string name = roster.listed_name(id);
    if (tag_of(name) != roster[id].header.name || name.size() > Member::kMaxNameBytes) continue;
    Member member = context.membership.members[id].moved({}, std::move(name));
    member.incarnation = roster[id].header.incarnation;
    set_member(id, std::move(member));
  }
}

// A replica that has pledged cannot go back to an earlier release, so its word never goes stale.
void Leader::switch_format() {
  const peers::Context& context = parts_.context;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const bool vacant = context.membership.members[id].incarnation == Incarnation::kNone &&
                        !parts_.roster.heard_lately(id);
    if (!vacant && parts_.roster[id].header.pledged < context.pledged) return;
  }
  TESSERA_MARK("format switched");
  context.observer.note("switching the group to format " + std::to_string(context.pledged));
  propose({.rules = context.pledged});
}

// One that cannot take over would be chosen again and again, each time at the cost of an election.
bool Leader::fit_heir(ReplicaId id) const {
  const peers::Roster& roster = parts_.roster;
  return id != parts_.context.id && contains(roster.repliers(), id) &&
         !roster[id].status.log_full && roster[id].status.leader == parts_.context.id &&
         roster.electable(id);
}

ReplicaId Leader::best_heir() const {
  const peers::Roster& roster = parts_.roster;
  ReplicaId best = kNoReplica;
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    if (!fit_heir(id)) continue;
    if (best == kNoReplica || roster.matched(id) > roster.matched(best)) best = id;
  }
  return best;
}

bool Leader::hand_over(ReplicaId to) {
  if (!takes_entries()) return to == kNoReplica || to == heir_;
  if (to == kNoReplica) to = best_heir();
  if (to == parts_.context.id) return true;
  if (to >= parts_.context.size() || !parts_.roster.alive(to) || !parts_.roster.votes(to)) {
    return false;
  }
  heir_ = to;
  parts_.context.stir();
  hand_over_began_ = parts_.context.now;
  hand_over_ends_ = hand_over_began_ + commit_time() + heirs_time(commit_time());
  return true;
}

// It may trail the quorum by as long as that took. Then it must be told, and be heard standing. A
// far one takes its own round trips for that, for its report, and for a repair.
Duration Leader::heirs_time(Duration quorum_took) const {
  const peers::Roster& roster = parts_.roster;
  const Duration timeout = parts_.context.settings.election_timeout;
  const Duration own = 3 * roster.paths().round_trip(heir_);
  return timeout +
         std::max(quorum_took + roster.distance(), std::min(own, kLongestWaitForHeir * timeout));
}

void Leader::poll_hand_over() {
  peers::Context& context = parts_.context;
  if (takes_entries()) return;
  if (context.commit == parts_.log.last()) {
    hand_over_ends_ =
        std::min(hand_over_ends_, context.now + heirs_time(context.now - hand_over_began_));
  }
  if (context.due(hand_over_ends_) || !parts_.roster.heard_lately(heir_)) {
    heir_ = kNoReplica;
  } else if (parts_.roster.matched(heir_) == parts_.log.last() &&
             context.now >= heir_told_ + context.settings.heartbeat) {
    TESSERA_MARK("leadership handed over");
    heir_told_ = context.now;
    context.backed |= only(heir_);
    parts_.post.to_peers(only(heir_), wire::TakeOver{});
  }
}

// Those that are silent here may serve another leader, unless they are silent everywhere.
ReplicaSet Leader::maybe_running() const {
  const peers::Context& context = parts_.context;
  const ReplicaSet alive = parts_.roster.all_alive();
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (contains(alive & context.others(), id) &&
        (parts_.roster[id].status.hears & context.everyone() & ~alive) != 0) {
      return context.everyone();
    }
  }
  return alive;
}

// The round trip to the farthest follower that lags, if any leader would need such a follower.
Duration Leader::laggards_trip() const {
  const peers::Context& context = parts_.context;
  const peers::Roster& roster = parts_.roster;
  ReplicaSet whole = maybe_running();
  Duration trip{};
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (!roster.follows(id, 2 * context.settings.election_timeout) || !roster[id].status.lags())
      continue;
    whole &= ~only(id);
    trip = std::max(trip, roster.paths().distance(id));
  }
  // This one is of use to another leader only if the two hear each other.
  bool linked = false;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    linked |= contains(whole & context.others(), id) && roster.alive(id) &&
              contains(roster[id].status.hears, context.id);
  }
  if (!linked) whole &= context.others();
  return context.membership.is_quorum(whole) ? Duration{} : trip;
}

// Whether any quorum needs a voter whose disk keeps it from getting past `reached`. Then another
// leader would do no better, and an election would need those disks.
bool Leader::waits_for_disks(Index reached) const {
  const peers::Context& context = parts_.context;
  const peers::Roster& roster = parts_.roster;
  const ReplicaSet alive = roster.all_alive();
  ReplicaSet unhindered = maybe_running() & ~alive;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (!contains(alive, id)) continue;
    const peers::Peer& peer = roster[id];
    const bool waits = peer.header.term == context.term && peer.status.matched <= reached &&
                       (peer.status.appended > reached || peer.status.log_full);
    if (!waits) unhindered |= only(id);
  }
  return !context.membership.is_quorum(unhindered);
}

Duration Leader::commit_time() const {
  return timed_ ? std::max(commit_time_, parts_.context.now - timed_->second) : commit_time_;
}

// The others commit without this disk, but only until its buffer is full. Where commits are slow,
// a disk that is no worse than the others can trail them by as long again.
bool Leader::disk_is_stuck() const {
  const peers::Context& context = parts_.context;
  return !context.at_disks_pace &&
         parts_.roster.lag(context.id) > context.settings.election_timeout + 2 * commit_time();
}

void Leader::time_commits() {
  watch_.note(parts_.context.now, parts_.context.commit, parts_.log.last());
  watch_.note_clocks(parts_.roster, parts_.log.last_time());
  // The last commit may have waited for a fault, and a leader whose disk is stuck orders no more.
  const Duration timeout = parts_.context.settings.election_timeout;
  if (!timed_ && commit_time_ > timeout && parts_.roster.lag(parts_.context.id) > timeout &&
      takes_entries() && !disk_is_stuck()) {
    propose({});
  }
  if (!timed_ || timed_->first > parts_.context.commit) return;
  commit_time_ = parts_.context.now - timed_->second;
  timed_.reset();
}

// While whole replicas make a quorum, a voter that lags catches up in the cheaper, usual way.
void Leader::offer_footholds() {
  const peers::Context& context = parts_.context;
  if (std::exchange(solid_seen_, context.solid) != context.solid ||
      context.solid == parts_.log.last()) {
    foothold_due_ = context.now + context.settings.election_timeout;
    offers_with_entries_ = 0;
  }
  if (context.now < foothold_due_) return;
  foothold_due_ = context.now + context.settings.heartbeat;
  wire::Foothold foothold;
  if (context.solid >= parts_.log.base()) foothold.point = parts_.log.point_at(context.solid);
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const wire::Status& status = parts_.roster[id].status;
    const bool behind =
        status.lags() || (parts_.roster.alive(id) && status.appended < context.solid);
    if (id != context.id && parts_.roster.votes(id) && behind) {
      parts_.post.to_peers(only(id), foothold);
      if (!foothold.point && parts_.roster.alive(id) && status.last < context.solid) make_way();
      if (offers_with_entries_ > 0 && foothold.point && status.catching_up) {
        TESSERA_MARK("entries follow a foothold unasked");
        streams_.send_after(id, context.solid, known_by_ + context.settings.election_timeout);
      }
    }
  }
  offers_with_entries_ = std::max(offers_with_entries_ - 1, 0);
}

// Its log starts at a snapshot past the solid commit, so only a peer can offer a foothold there.
void Leader::make_way() {
  for (ReplicaId id = 0; id < parts_.context.size() && takes_entries(); ++id) {
    if (fit_heir(id) && parts_.roster[id].status.base <= parts_.context.solid && hand_over(id)) {
      parts_.context.observer.note("handing over leadership: there is no foothold to offer");
    }
  }
}

// A follower may hear a clock that this replica does not. One that lacks the time too is not ready.
void Leader::seek_the_time() {
  const peers::Roster& roster = parts_.roster;
  if (!roster.clocks_are_split() || time()) return;
  for (ReplicaId id = 0; id < parts_.context.size() && takes_entries(); ++id) {
    if (fit_heir(id) && roster[id].status.reckoned && roster.readiness(id) == Readiness::kReady &&
        hand_over(id)) {
      parts_.context.observer.note("handing over leadership: another replica can tell the time");
    }
  }
}

const char* Leader::reason_to_step_down() {
  const peers::Context& context = parts_.context;
  const Duration timeout = context.settings.election_timeout;
  size_t in_touch = 0;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (parts_.roster.follows(id, 2 * timeout) || id == context.id) ++in_touch;
  }
  if (in_touch < context.membership.quorum() && context.now > known_by_ + 2 * timeout) {
    TESSERA_MARK("leader lost its quorum");
    return "it lost touch with a quorum";
  }
  // A quorum that is still taking in earlier terms' entries commits nothing, but is getting there.
  const Index reached = parts_.roster.matched_by_quorum(context.everyone());
  if (reached > furthest_ || context.commit > commit_seen_ || context.commit == parts_.log.last() ||
      waits_for_disks(std::max(reached, context.commit))) {
    furthest_ = std::max(furthest_, reached);
    commit_seen_ = context.commit;
    last_progress_ = std::max(context.now, known_by_);
  }
  const Duration overdue = context.now - last_progress_ - 6 * timeout;
  if (overdue > -2 * timeout) {
    const Duration allowed = kTripsFromFoothold * laggards_trip();
    if (allowed > 0us) laggards_due_ = context.now + allowed;
    if (overdue > allowed && (allowed > 0us || context.now > laggards_due_))
      return "nothing commits";
  }
  if (disk_is_stuck() && takes_entries() && hand_over(kNoReplica)) {
    TESSERA_MARK("leader's disk is stuck");
    context.observer.note("handing over leadership: the disk is stuck");
  }
  return nullptr;
}

const char* Leader::poll() {
  // A hollow replica leads only until a whole one has caught up from it.
  if (parts_.context.draining || parts_.context.hollow) hand_over(kNoReplica);
  follow_clocks_back();
  seek_the_time();
  poll_replacement();
  if (!parts_.context.votes()) return "its successor has taken its place";
  admit_learners();
  record_moves_back();
  if (parts_.context.format < parts_.context.pledged && takes_entries()) switch_format();
  offer_footholds();
  streams_.poll();
  poll_hand_over();
  time_commits();
  return reason_to_step_down();
}

}  // namespace tessera::consensus
