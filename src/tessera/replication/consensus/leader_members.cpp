// How a leader changes its group's members.
#include "tessera/base/hooks.h"
#include "tessera/replication/consensus/leader.h"

namespace tessera::consensus {

// A replica on probation does not count, since a change could take away one of its witnesses.
ReplicaSet Leader::dependable(Instant since) const {
  ReplicaSet found = 0;
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    const bool in_touch = parts_.roster.alive(id) && peer.heard - peer.round_trip >= since &&
                          contains(peer.status.hears, parts_.context.id);
    if (in_touch && parts_.roster.readiness(id) >= Readiness::kProven) found |= only(id);
  }
  return found;
}

// One change at a time, after the no-op, and only if a quorum hears it without this place. The last
// change must be solid, or filling the place would not restore a majority of whole copies.
bool Leader::may_change(ReplicaId id, Instant since) const {
  const peers::Context& context = parts_.context;
  const bool spared =
      id != context.id && context.membership.is_quorum(dependable(since) & ~only(id));
  return (spared || context.size() == 1) && takes_entries() &&
         context.solid >= std::max(no_op_, context.membership.since);
}

void Leader::set_member(ReplicaId id, Member member) {
  Membership next = parts_.context.membership;
  next.members[id] = std::move(member);
  propose({.membership = std::move(next)});
}

std::string Leader::name_the_missing(ReplicaId leaving) const {
  const peers::Roster& roster = parts_.roster;
  std::string text =
      "without replica " + std::to_string(leaving) + ", too few are left for a majority";
  const char* separator = ": ";
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    if (id == leaving || contains(dependable(), id)) continue;
    const char* why = !roster.alive(id)   ? " is silent"
                      : !roster.votes(id) ? " has no vote yet"
                      : roster.readiness(id) < Readiness::kProven
                          ? " has yet to catch up after its start"
                          : " does not hear the leader";
    text += std::exchange(separator, ", ") + ("replica " + std::to_string(id)) + why;
  }
  return text;
}

std::string Leader::obstacle_to(const Replacement& replacement) const {
  const peers::Context& context = parts_.context;
  const ReplicaId id = replacement.id;
  if (id >= context.size()) return "the group has no such replica";
  if (replacement.name.size() > Member::kMaxNameBytes) return "the new name is too long";
  if (replacement.was && replacement.was != context.membership.members[id]) {
    return "replica " + std::to_string(id) + " has changed since the command looked";
  }
  if (context.size() > 1 && !context.membership.is_quorum(dependable() & ~only(id))) {
    return name_the_missing(id);
  }
  if (replacement.successor == Incarnation::kNone) {
    return context.size() > 1 ? "" : "a group of one can move only to a machine that runs";
  }
  for (ReplicaId other = 0; other < context.size(); ++other) {
    if (other != id && learner_goals_[other].first != Incarnation::kNone &&
        context.membership.members[other].incarnation == Incarnation::kNone) {
      return "replica " + std::to_string(other) + " is about to get its vote";
    }
  }
  const bool heard = parts_.roster.hears_successor(replacement);
  return heard || (id == context.id && context.size() > 1) ? ""
                                                           : "it does not hear " + replacement.name;
}

std::string Leader::replace(const Replacement& replacement) {
  if (std::string obstacle = obstacle_to(replacement); !obstacle.empty()) return obstacle;
  if (replacement.id == parts_.context.id && parts_.context.size() > 1) {
    return hand_over(kNoReplica) ? "" : "it is to be replaced, and no other replica can lead";
  }
  if (!takes_entries()) return "it is handing over the lead";
  if (!may_change(replacement.id)) return "its last change or its election has yet to commit";
  if (replacement_ && replacement_ != replacement) return "another replacement is under way";
  if (!replacement_) replacement_asked_ = parts_.context.now;
  replacement_ = replacement;
  return {};
}

// A replica passes for alive for three heartbeats after its death. In place of two such, the group
// would need the very vote that it was giving up.
void Leader::poll_replacement() {
  const peers::Context& context = parts_.context;
  const peers::Roster& roster = parts_.roster;
  if (replacement_ && context.now > replacement_asked_ + 2 * roster.word_lasts()) {
    replacement_.reset();
  }
  if (!replacement_ || !may_change(replacement_->id, replacement_asked_)) return;
  const Replacement wanted = *std::exchange(replacement_, {});
  if (!obstacle_to(wanted).empty()) return;
  const Member& member = context.membership.members[wanted.id];
  // A command that names no voter may be a late repeat.
  if (!wanted.was && member.moved_to == wanted.name) return;
  std::vector names{roster.name(wanted.id)};
  if (roster.votes(wanted.id)) names.push_back(roster[wanted.id].header.name);
  Member moved = member.moved(std::move(names), wanted.name);
  // The one voter passes its vote on in one step. See Node::advance_commit.
  if (context.size() == 1) moved.incarnation = wanted.successor;
  TESSERA_MARK("machine replaced");
  set_member(wanted.id, std::move(moved));
}

// A place is emptied first and filled second: swapped in one step, two quorums need not meet.
void Leader::admit_learners() {
  const peers::Context& context = parts_.context;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    const Member& member = context.membership.members[id];
    auto& [learner, goal] = learner_goals_[id];
    if (!parts_.roster.alive(id) || parts_.roster.votes(id) || member.has_left(peer.header.name) ||
        peer.status.lags()) {
      learner = Incarnation::kNone;
      continue;
    }
    if (learner != peer.header.incarnation) {
      learner = peer.header.incarnation;
      goal = std::max(no_op_, context.commit);
    }
    // A successor whose tutoring has lapsed is level with an idle group, and still echoes it for a
    // moment. But the place has yet to get its name, so nothing would reach it there.
    const bool reached =
        peer.header.name == parts_.roster.name(id) || peer.status.leader == context.id;
    if (!reached || parts_.roster.matched(id) < goal || !may_change(id)) continue;
    const bool empty = member.incarnation == Incarnation::kNone;
    if (empty) TESSERA_MARK("learner admitted");
    set_member(id, {empty ? learner : Incarnation::kNone, member.moved_to, member.left});
  }
}

}  // namespace tessera::consensus
