#include "tessera/replication/consensus/node.h"

#include "tessera/base/check.h"
#include "tessera/base/hooks.h"

namespace tessera::consensus {

Node::Node(Parts parts, wire::StoredVote vote, Proof proof)
    : parts_(std::move(parts)), voted_for_(vote.voted_for), stays_(parts_, proof) {
  // A restored checkpoint brings a term with it, but no vote record.
  const Term log_term = parts_.log.term_at(parts_.log.last());
  parts_.context.term = vote.term;
  if (log_term > vote.term) set_vote(log_term, kNoReplica);
  probation_.emplace(parts_, stays_, proof);
  become<Follower>("started", parts_);
  restart_timer();
}

Role Node::role() const {
  if (std::holds_alternative<Leader>(role_)) return Role::kLeader;
  if (std::holds_alternative<Candidate>(role_)) return Role::kCandidate;
  return parts_.context.votes() ? Role::kFollower : Role::kLearner;
}

Readiness Node::readiness() const {
  if (!probation_) return Readiness::kProven;
  return probation_->may_vote() ? Readiness::kMayVote : Readiness::kWithheld;
}

template <class NewRole, class... Args>
void Node::become(const char* reason, Args&... args) {
  parts_.context.witness = kNoReplica;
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
  peers::Context& context = parts_.context;
  if (std::exchange(context.term, term) != term) context.backed = 0;
  voted_for_ = voted_for;
  gave_way_ = kNever;
  vote_to_send_.reset();
  parts_.log.save_vote({term, voted_for});
  vote_written_ = vote_written_.value_or(context.now);
}

// A refusal says that the leader's process has ended. It is not authenticated, so the leader must
// also have missed a heartbeat, and it only brings forward the election that silence would cause.
Duration Node::patience() const {
  const Settings& settings = parts_.context.settings;
  const bool ended = last_leader_ != kNoReplica && parts_.roster[last_leader_].refused;
  return ended ? std::min(settings.heartbeat * 8 / 5, settings.election_timeout)
               : settings.election_timeout;
}

// Replicas time out in turn, starting after the last leader, so that votes are seldom split.
Duration Node::turn_after(Duration timeout) const {
  const peers::Context& context = parts_.context;
  const size_t after = last_leader_ == kNoReplica ? context.size() : last_leader_ + 1;
  const size_t turn = (context.id + context.size() - after) % context.size();
  return timeout + turn * timeout / 10;
}

// Only the first try comes early. If that fails, the usual timer runs.
Instant Node::election_due() const {
  const peers::Context& context = parts_.context;
  const bool early = context.leader != kNoReplica && gave_way_ == kNever &&
                     patience() < context.settings.election_timeout;
  const Instant due = early ? leader_heard_ + turn_after(patience()) : kNever;
  // The timer stands still during a rest, so no turn is needed before the leader's next status.
  const Instant missed = parts_.roster.leader_excused() + context.settings.heartbeat;
  return std::max({std::min(due, election_due_), disks_due_, missed});
}

void Node::excuse_leader() {
  const peers::Context& context = parts_.context;
  const Instant excused = std::min(parts_.roster.leader_excused(), context.now);
  if (excused <= leader_heard_) return;
  leader_heard_ = excused;
  election_due_ = std::max(election_due_, excused + turn_after(context.settings.election_timeout));
}

void Node::restart_timer() {
  peers::Context& context = parts_.context;
  const Duration timeout = context.settings.election_timeout;
  const Duration jitter = context.leader == kNoReplica ? timeout / 2 : timeout / 32;
  election_due_ = context.now + turn_after(timeout) + context.random_up_to(jitter);
  // No word that a candidate has won can come before this replica's vote has got there.
  if (vote_to_send_) {
    election_due_ += std::min(parts_.roster.paths().round_trip(voted_for_), 2 * timeout);
  }
}

void Node::observe_term(Term term) {
  excuse_leader();
  if (term <= parts_.context.term) return;
  const bool was_leader = leader() != nullptr;
  set_vote(term, kNoReplica);
  become<Follower>("a newer term began", parts_);
  if (was_leader) restart_timer();
}

void Node::on_missed_switch() {
  if (TESSERA_PLANTED("stale_proof_counts")) return;
  stays_.on_exposed();
  lose_proof("its proof is stale: its files are from before the group's switch of format");
}

bool Node::on_append(const wire::PeerHeader& from, wire::Append append) {
  peers::Context& context = parts_.context;
  if (from.term != context.term || leader() != nullptr) return true;
  copy_from(kNoReplica);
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
  const std::optional<Index> split = follower()->on_append(std::move(append));
  if (split && parts_.roster.may_lead(from.from)) context.split = split;
  return true;
}

void Node::on_inquiry(const peers::Sender& from, const wire::Inquiry& inquiry) {
  if (from.stray) return;  // With witnesses it would begin a new term, as it hears no leader.
  const peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  parts_.post.to_sender(
      from, wire::Testimony{inquiry.run, log.vote_synced(), log.last(), log.term_at(log.last()),
                            context.backed, context.membership, log.receipt(from.from), voted_for_,
                            stays_.own()});
}

void Node::on_testimony(const wire::PeerHeader& from, wire::Testimony testimony) {
  on_receipt(testimony.receipt);
  if (probation_) probation_->on_testimony(from, std::move(testimony));
}

void Node::on_unheard(const peers::Sender& from) {
  if (abstains()) parts_.post.to_sender(from, wire::Inquiry{parts_.context.run});
  stays_.ask(from);
}

void Node::on_receipt(const wire::Receipt& receipt) {
  if (!receipt.exposes(parts_.context.incarnation, parts_.log.end())) return;
  if (!lose_proof("this machine was rolled back: a peer remembers that it acknowledged more than "
                  "it holds")) {
    return;
  }
  TESSERA_MARK("receipt exposes a rollback");
  stays_.on_exposed();
}

void Node::on_stay_ask(const peers::Sender& from, wire::StayAsk ask) {
  if (stays_.on_ask(from, std::move(ask))) on_later_stay();
  if (probation_) probation_->on_stays();
}

void Node::on_stay_answer(ReplicaId from, wire::StayAnswer answer) {
  if (stays_.on_answer(from, std::move(answer))) on_later_stay();
  if (probation_) probation_->on_stays();
}

void Node::on_later_stay() {
  TESSERA_MARK("a later stay overturns a proof");
  lose_proof("its proof is stale: a peer remembers that another copy of its files has run since");
}

bool Node::lose_proof(std::string_view why) {
  // A machine that is restored with its memory goes on without a start.
  if (!probation_) probation_.emplace(parts_, stays_, Proof::kNewest);
  if (!probation_->on_exposed(why)) return false;
  vote_to_send_.reset();
  become<Follower>("its disk is an old one", parts_);
  return true;
}

VouchAnswer Node::vouch() {
  if (!parts_.context.votes()) return VouchAnswer::kNoVote;
  const VouchAnswer answer = probation_ ? probation_->vouch() : VouchAnswer::kNeedless;
  if (answer != VouchAnswer::kTaken) return answer;
  stays_.on_vouched();
  parts_.context.observer.note("an operator vouches that its machine has only rebooted");
  parts_.context.observer.proof_changed(Proof::kNewest);
  return answer;
}

void Node::on_tail_ask(ReplicaId from, const wire::TailAsk& ask) {
  const RaftLog& log = parts_.log;
  const Index first = std::clamp(ask.first, log.base() + 1, log.last() + 1);
  parts_.post.to_peers(only(from),
                       wire::Tail{log.last(), log.term_at(log.last()), log.chain_at(log.last()),
                                  append_of(log, first, log.last(), parts_.post).append});
}

void Node::on_tail(ReplicaId from, wire::Tail tail) {
  if (from != parts_.context.witness || parts_.context.catching_up) return;
  // A late answer may be of a log that the witness has since given up.
  if (Reach(tail.last_term, tail.last) <= parts_.log.end()) return;
  Follower& copy = *follower();
  if (std::exchange(copied_end_, tail.end) != tail.end) copy.drop_window();
  TESSERA_MARK("witness's log copied");
  const Index wanted = copy.wanted();
  // A tail that was never committed may contradict the commit. It cannot be elected either.
  if (!copy.on_append(std::move(tail.append)) && copy.wanted() != wanted) tail_due_ = {};
}

void Node::on_vote_ask(const peers::Sender& from, const wire::VoteAsk& ask) {
  peers::Context& context = parts_.context;
  const RaftLog& log = parts_.log;
  // A new incarnation votes only once a candidate's log has admitted it.
  if (ask.voter != context.incarnation && !TESSERA_PLANTED("wiped_replica_votes")) return;
  if (from.term != context.term) return;
  const Reach end(ask.last_term, ask.last);
  if (end < log.end() || (probation_ && !probation_->allows(end))) return;
  if (ask.trial) {
    const bool led = leader() != nullptr || leader_heard_ > context.now - patience() * 3 / 4;
    // With a hung disk it could not follow this with a vote, and would only prop up a loser.
    if (led || !log.vote_synced()) return;
    // It would never hear this replica, unless its log undid the entry that replaces it.
    if (from.stray && !context.membership.members[from.from].has_left(from.name)) return;
    context.backed |= only(from.from);
    parts_.post.to_sender(from, wire::Vote{true, from.term, ask.run});
    give_way(from.from, ask);
    return;
  }
  if (voted_for_ != kNoReplica && voted_for_ != from.from) return;
  if (probation_ && probation_->term_spent()) return;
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
  if (!vote.trial && candidate != nullptr && !contains(candidate->votes, from.from)) {
    candidate->votes |= only(from.from);
    candidate->ballots.push_back(vote.ballot);
  }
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
    std::vector<Ballot> ballots = candidate->ballots;
    ballots.push_back(ballot());
    become<Leader>("it won the election", parts_, took, ballots);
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

Ballot Node::ballot() const {
  const auto [last_term, last] = parts_.log.end();
  return {parts_.context.id, parts_.context.incarnation, last_term, last,
          probation_ && probation_->unproven()};
}

void Node::stand(const char* reason) {
  ++parts_.context.counters.elections;
  set_vote(next(parts_.context.term), parts_.context.id);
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
  // A term that began only for want of a proof has no election to wait for.
  if (!abstains())
    disks_due_ = context.now + std::min(2 * took, 4 * context.settings.election_timeout);
  count_votes();
}

void Node::poll_election() {
  peers::Context& context = parts_.context;
  excuse_leader();
  // The voters sync while this vote does. A disk that is stuck on earlier writes, or trails the
  // quorum's, would only waste their votes.
  const RaftLog& log = parts_.log;
  const bool keeps_up = log.synced() == log.last() || (log.synced() >= context.commit &&
                                                       log.unsynced_for() < 2 * log.sync_time());
  if (auto* candidate = std::get_if<Candidate>(&role_);
      candidate != nullptr && candidate->asked == kNever && keeps_up) {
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
    parts_.post.to_sender(candidate, wire::Vote{false, context.term, run, ballot()});
  }
  if (context.due(election_due())) {
    context.leader = kNoReplica;
    const Duration retry = context.settings.election_timeout / 4;
    election_due_ = context.now + retry + context.random_up_to(retry);
    if (!may_stand()) return;
    trial_votes_ = only(context.id);
    ask_for_votes(true);
  }
  count_votes();
}

void Node::copy_from(ReplicaId witness) {
  peers::Context& context = parts_.context;
  if (witness == context.witness) return;
  if (witness == kNoReplica) {
    role_.emplace<Follower>(parts_);
  } else {
    // The copy may replace entries that were acknowledged to this term's leader. An earlier run
    // acknowledged none in this term, or there would be no floor yet.
    if (matched() > context.commit) set_vote(next(context.term), kNoReplica);
    become<Follower>("another replica has a better log", parts_);
  }
  context.witness = witness;
}

void Node::append_ready(uint64_t room) {
  if (follower() != nullptr) follower()->append_ready(room);
}

void Node::poll_probation() {
  peers::Context& context = parts_.context;
  probation_->poll();
  if (probation_->wants_new_term()) {
    TESSERA_MARK("new term for want of a proof");
    set_vote(next(context.term), kNoReplica);
    become<Follower>("what it said before it started must count no more", parts_);
  }
  if (probation_->term_spent()) {
    // A later run will have a proof, and then only this shows that the term's vote is gone.
    if (voted_for_ == kNoReplica) set_vote(context.term, context.id);
    context.backed = context.everyone();
  }
  if (probation_->over(acknowledged())) {
    probation_.reset();
    stays_.on_caught_up();
    return context.observer.proof_changed(Proof::kNewest);
  }
  copy_from(probation_->witness_to_copy());
  if (!copying() || context.catching_up || !context.due(tail_due_)) return;
  tail_due_ = context.now + context.settings.heartbeat;
  parts_.post.to_peers(only(context.witness), wire::TailAsk{follower()->wanted()});
}

void Node::poll() {
  parts_.log.poll(parts_.roster);
  stays_.poll();
  if (leader() == nullptr) poll_election();
  if (leader() != nullptr) {
    if (const char* reason = leader()->poll()) {
      become<Follower>(reason, parts_);
      restart_timer();
    }
  }
  if (probation_) poll_probation();
  // Another disk may have spoken for its place in this term.
  if (!parts_.context.votes()) parts_.context.backed = parts_.context.everyone();
  if (role() != announced_) announce("the members changed");
}

Index Node::matched() const {
  if (copying()) return parts_.context.commit;
  if (const auto* following = std::get_if<Follower>(&role_)) return following->matched();
  return std::holds_alternative<Leader>(role_) ? parts_.log.last() : parts_.context.commit;
}

Index Node::acknowledged() const {
  if (TESSERA_PLANTED("reply_before_sync")) return matched();
  if (const auto* following = std::get_if<Follower>(&role_);
      following != nullptr && TESSERA_PLANTED("ack_without_body")) {
    if (following->received() > following->matched()) return following->received();
  }
  if (!parts_.log.vote_synced() || (probation_ && !probation_->may_acknowledge())) return {};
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
  // The voter of a group of one has named its successor, and will never lead again. Once that entry
  // is synced nothing can undo it, and only then may the successor fetch it, and so begin to vote.
  if (context.size() == 1 && !context.votes()) {
    context.commit = std::max(context.commit, parts_.log.synced());
  }
  TESSERA_CHECK(parts_.log.base() <= context.commit && context.commit <= parts_.log.last());
  const ReplicaSet whole =
      TESSERA_PLANTED("hollow_counts_as_whole") ? context.everyone() : roster.whole();
  parts_.log.raise_solid(std::min(context.commit, roster.matched_by_quorum(whole)));
  take_receipts();
}

// A peer may yet give up an earlier term's entry, even a committed one, for a witness's better log.
void Node::take_receipts() {
  const peers::Context& context = parts_.context;
  if (context.commit > parts_.log.receipt(context.id).index) {
    parts_.log.raise_receipt(context.id, {context.incarnation, context.commit});
  }
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const Index index = std::min(parts_.roster.matched(id), context.commit);
    if (id != context.id && parts_.roster.votes(id) && parts_.log.holds(index, context.term)) {
      parts_.log.raise_receipt(id, {parts_.roster[id].header.incarnation, index, context.term});
    }
  }
}

}  // namespace tessera::consensus
