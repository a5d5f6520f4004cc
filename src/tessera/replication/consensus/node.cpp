#include "tessera/replication/consensus/node.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"

namespace tessera::consensus {

Node::Node(Parts parts, wire::StoredVote vote)
    : parts_(std::move(parts)), voted_for_(vote.voted_for) {
  // A restored checkpoint brings a term with it, but no vote record.
  const Term log_term = parts_.log.term_at(parts_.log.last());
  parts_.context.term = vote.term;
  if (log_term > vote.term) set_vote(log_term, kNoReplica);
  probation_.emplace(parts_);
  parts_.context.on_probation = true;
  become<Follower>("started", parts_);
  restart_timer();
}

Role Node::role() const {
  if (std::holds_alternative<Leader>(role_)) return Role::kLeader;
  if (std::holds_alternative<Candidate>(role_)) return Role::kCandidate;
  return parts_.context.votes() ? Role::kFollower : Role::kLearner;
}

template <class NewRole, class... Args>
void Node::become(const char* reason, Args&... args) {
  if (probation_) probation_->stop_copying();
  trial_votes_ = 0;
  parts_.context.leader = std::same_as<NewRole, Leader> ? parts_.context.id : kNoReplica;
  role_.emplace<NewRole>(args...);
  announce(reason);
}

void Node::announce(const char* reason) {
  announced_ = role();
  parts_.context.observer.role_changed(announced_, parts_.context.term, reason);
}

void Node::set_vote(Term term, ReplicaId voted_for) {
  if (std::exchange(parts_.context.term, term) != term) parts_.context.backed = 0;
  voted_for_ = voted_for;
  gave_way_ = kNever;
  vote_to_send_.reset();
  parts_.log.save_vote({term, voted_for});
  vote_written_ = vote_written_.value_or(parts_.context.now);
}

// Replicas time out in turn, starting after the last leader, so that votes are seldom split.
void Node::restart_timer() {
  peers::Context& context = parts_.context;
  const Duration timeout = context.settings.election_timeout;
  const size_t after = last_leader_ == kNoReplica ? context.size() : last_leader_ + 1;
  const size_t turn = (context.id + context.size() - after) % context.size();
  const Duration jitter = context.leader == kNoReplica ? timeout / 2 : timeout / 32;
  election_due_ = context.now + timeout + turn * timeout / 10 + context.random_up_to(jitter);
}

void Node::observe_term(Term term) {
  if (term <= parts_.context.term) return;
  const bool was_leader = leader() != nullptr;
  set_vote(term, kNoReplica);
  become<Follower>("a newer term began", parts_);
  if (was_leader) restart_timer();
}

bool Node::on_append(const wire::PeerHeader& from, wire::Append append) {
  peers::Context& context = parts_.context;
  if (from.term != context.term || leader() != nullptr) return true;
  if (probation_) probation_->stop_copying();
  if (append.incarnation == context.incarnation && append.acknowledged > parts_.log.last()) {
    TESSERA_MARK("leader exposes an old disk");
    return false;
  }
  if (follower() == nullptr) become<Follower>("another candidate won", parts_);
  // An append may be a late copy, from a leader long gone. Only statuses are numbered.
  if (parts_.roster.may_lead(from.from)) {
    context.leader = last_leader_ = from.from;
    leader_heard_ = context.now;
    gave_way_ = kNever;
    trial_votes_ = 0;
    restart_timer();
  }
  if (const auto split = follower()->on_append(std::move(append))) context.split = split;
  return true;
}

void Node::on_starting() {
  if (probation_) probation_->on_starting();
}

void Node::on_receipt(const wire::Receipt& receipt) {
  if (probation_) probation_->on_receipt(receipt);
}

void Node::on_tail_ask(ReplicaId from, const wire::TailAsk& ask) {
  const RaftLog& log = parts_.log;
  const Index first = std::clamp(ask.first, log.base() + 1, log.last() + 1);
  parts_.post.to_peers(only(from),
                       wire::Tail{log.last(), log.term_at(log.last()), log.chain_at(log.last()),
                                  append_of(log, first, log.last(), parts_.post).append});
}

void Node::on_tail(ReplicaId from, wire::Tail tail) {
  if (probation_) probation_->on_tail(from, std::move(tail));
}

void Node::on_vote_ask(const peers::Sender& from, const wire::VoteAsk& ask) {
  peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  // A new incarnation votes only once a candidate's log has admitted it.
  if (ask.voter != context.incarnation && !TESSERA_PLANTED("wiped_replica_votes")) return;
  if (from.term != context.term) return;
  const std::pair end(ask.last_term, ask.last);
  if (end < log.end() || (probation_ && !probation_->allows(end))) return;
  if (ask.trial) {
    const bool led = leader() != nullptr ||
                     leader_heard_ > context.now - context.settings.election_timeout * 3 / 4;
    // With a hung disk it could not follow this with a vote, and would only prop up a loser.
    if (led || !log.vote_synced()) return;
    if (probation_) probation_->on_trial_granted();
    note_spent_term();
    context.backed |= only(from.from);
    parts_.post.to_sender(from, wire::Vote{true, from.term, ask.run});
    give_way(from.from, ask);
    return;
  }
  if (voted_for_ != kNoReplica && voted_for_ != from.from) return;
  if (context.term <= spent_ || (probation_ && !probation_->may_vote())) return;
  if (voted_for_ == kNoReplica) set_vote(context.term, from.from);
  vote_to_send_.emplace(from, ask.run);
  restart_timer();
}

// On long paths several trials overlap, and would all succeed and split the votes.
void Node::give_way(ReplicaId rival, const wire::VoteAsk& ask) {
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  const bool level = log.last() == ask.last && log.term_at(log.last()) == ask.last_term;
  if (trial_votes_ != 0 && level && context.id < rival) return;
  // If it has had this vote and stands again, something that is not known here keeps it from
  // winning.
  if (!parts_.roster.electable(rival) || voted_for_ == rival) return;
  // A rival that never gets further must not keep this replica from standing.
  gave_way_ = std::min(gave_way_, context.now);
  if (context.now > gave_way_ + 2 * context.settings.election_timeout) return;
  TESSERA_MARK("trial gives way");
  trial_votes_ = 0;
  restart_timer();
}

void Node::on_vote(const wire::PeerHeader& from, const wire::Vote& vote) {
  const peers::Context& context = parts_.context;
  if (vote.asked_in != context.term || vote.asked_by != context.run) return;
  if (!context.membership.votes(from.from, from.incarnation) &&
      !TESSERA_PLANTED("wiped_replica_votes")) {
    return;
  }
  auto* candidate = std::get_if<Candidate>(&role_);
  if (vote.trial && trial_votes_ != 0) trial_votes_ |= only(from.from);
  if (!vote.trial && candidate != nullptr) candidate->votes |= only(from.from);
  count_votes();
}

void Node::count_votes() {
  const Membership& members = parts_.context.membership;
  const auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate != nullptr && members.is_quorum(candidate->votes)) {
    // After a power cut it could otherwise vote, or lead, a second time in this term.
    if (!parts_.log.vote_synced()) return;
    last_leader_ = parts_.context.id;
    const Duration took = parts_.context.now - std::min(candidate->asked, parts_.context.now);
    become<Leader>("it won the election", parts_, took);
  } else if (members.is_quorum(trial_votes_) && may_stand()) {
    stand("no leader was heard");
  }
}

void Node::on_take_over(const wire::PeerHeader& from) {
  if (from.term == parts_.context.term && follower() != nullptr && may_stand()) {
    stand("the leader handed over");
    inherited_term_ = parts_.context.term;
  }
}

bool Node::may_stand() const {
  const peers::Context& context = parts_.context;
  return context.votes() && !context.catching_up && !context.draining &&
         (!probation_ || probation_->allows(parts_.log.end()));
}

void Node::note_spent_term() {
  if (probation_) spent_ = std::max(spent_, probation_->doubtful_term());
}

void Node::stand(const char* reason) {
  ++parts_.context.counters.elections;
  note_spent_term();
  set_vote(next(std::max(parts_.context.term, spent_)), parts_.context.id);
  become<Candidate>(reason);
  std::get<Candidate>(role_).votes = only(parts_.context.id);
}

void Node::ask_for_votes(bool trial) {
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (id == context.id) continue;
    parts_.post.to_peers(only(id),
                         wire::VoteAsk{trial, log.last(), log.term_at(log.last()),
                                       context.membership.members[id].incarnation, context.run});
  }
}

void Node::on_synced(WriteId write, Duration mark_wait) {
  const peers::Context& context = parts_.context;
  parts_.log.on_synced(write, mark_wait);
  if (!vote_written_ || !parts_.log.vote_synced()) return;
  // The other disks may be slower than this one was, or have started later.
  const Duration took = context.now - *std::exchange(vote_written_, {});
  disks_due_ = context.now + std::min(2 * took, 4 * context.settings.election_timeout);
  count_votes();
}

void Node::poll_election() {
  peers::Context& context = parts_.context;
  // The voters sync while this vote does. A disk that is stuck on earlier writes would only waste
  // their votes.
  if (auto* candidate = std::get_if<Candidate>(&role_); candidate != nullptr &&
                                                        candidate->asked == kNever &&
                                                        parts_.log.synced() == parts_.log.last()) {
    candidate->asked = context.now;
    ask_for_votes(false);
    restart_timer();
  }
  // Nothing is promised while the vote is on its way to the disk. A mere new term leaves the timer
  // running, or a candidate that cannot win would keep one that can from standing.
  if (!parts_.log.vote_synced()) {
    // Peers on probation would wait for that leader instead of copying this log.
    if (leader_heard_ < context.now - context.settings.election_timeout)
      context.leader = kNoReplica;
    if (voted_for_ != kNoReplica) restart_timer();
    return;
  }
  if (vote_to_send_) {
    const auto [candidate, run] = *std::exchange(vote_to_send_, {});
    parts_.post.to_sender(candidate, wire::Vote{false, context.term, run});
  }
  if (context.due(std::max(election_due_, disks_due_))) {
    context.leader = kNoReplica;
    const Duration retry = context.settings.election_timeout / 4;
    election_due_ = context.now + retry + context.random_up_to(retry);
    if (!may_stand()) return;
    trial_votes_ = only(context.id);
    ask_for_votes(true);
  }
  count_votes();
}

void Node::append_ready(uint64_t room) {
  if (follower() != nullptr) follower()->append_ready(room);
  if (!probation_) return;
  const ReplicaId witness = probation_->witness_to_copy();
  if (witness == kNoReplica) return probation_->stop_copying();
  peers::Context& context = parts_.context;
  if (context.witness == kNoReplica) {
    // The copy may replace entries that were acknowledged to this term's leader.
    if (matched() > context.commit) set_vote(next(context.term), kNoReplica);
    become<Follower>("another replica has a better log", parts_);
  }
  probation_->copy_from(witness, room);
}

void Node::poll() {
  parts_.log.poll();
  if (leader() == nullptr) poll_election();
  if (leader() != nullptr) {
    if (const char* reason = leader()->poll()) {
      become<Follower>(reason, parts_);
      restart_timer();
    }
  }
  if (probation_ && probation_->over(acknowledged())) {
    note_spent_term();
    probation_.reset();
  }
  parts_.context.on_probation = probation_.has_value();
  if (role() != announced_) announce("the members changed");
}

Index Node::matched() const {
  if (const auto* following = std::get_if<Follower>(&role_)) return following->matched();
  return std::holds_alternative<Leader>(role_) ? parts_.log.last() : parts_.context.commit;
}

Index Node::acknowledged() const {
  if (TESSERA_PLANTED("reply_before_sync")) return matched();
  if (const auto* following = std::get_if<Follower>(&role_);
      following != nullptr && TESSERA_PLANTED("ack_without_body")) {
    if (following->received() > following->matched()) return following->received();
  }
  if (!parts_.log.vote_synced() || (probation_ && probation_->listening())) return {};
  return std::min(matched(), parts_.log.synced());
}

void Node::advance_commit() {
  peers::Context& context = parts_.context;
  const peers::Roster& roster = parts_.roster;
  Index known = context.commit;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    // Whatever a peer knew to be committed by this term is in this term's leader's log.
    if (roster[id].header.term <= context.term) known = std::max(known, roster[id].status.commit);
  }
  const Index counted = std::min(roster.matched_by_quorum(context.everyone()), matched());
  if (counted > known && parts_.log.term_at(counted) == context.term) known = counted;
  context.commit = std::max(context.commit, std::min(known, matched()));
  TESSERA_CHECK(parts_.log.base() <= context.commit && context.commit <= parts_.log.last());
  const ReplicaSet whole =
      TESSERA_PLANTED("hollow_counts_as_whole") ? context.everyone() : roster.whole();
  parts_.log.raise_solid(std::min(context.commit, roster.matched_by_quorum(whole)));
  take_receipts();
}

// A peer may yet give up an earlier term's entry, even a committed one, for a witness's better log.
void Node::take_receipts() {
  const peers::Context& context = parts_.context;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const Index index = std::min(parts_.roster.matched(id), context.commit);
    if (id != context.id && parts_.roster.votes(id) && parts_.log.holds(index, context.term)) {
      parts_.log.raise_receipt(id, {parts_.roster[id].header.incarnation, index});
    }
  }
}

}  // namespace tessera::consensus
