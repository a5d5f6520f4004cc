#include "tessera/replication/consensus/probation.h"

#include "tessera/base/hooks.h"

namespace tessera::consensus {

void Probation::on_receipt(const wire::Receipt& receipt) {
  const peers::Context& context = parts_.context;
  if (receipt.incarnation != context.incarnation || receipt.index <= parts_.log.last()) return;
  if (TESSERA_PLANTED("no_probation") || std::exchange(rolled_back_, true)) return;
  TESSERA_MARK("receipt exposes a rollback");
  context.observer.note(
      "this machine was rolled back: a peer remembers that it acknowledged more than it holds. It "
      "takes no part until it has heard a majority of the group besides itself");
}

bool Probation::has_heard_enough(bool count_probationers) const {
  const peers::Context& context = parts_.context;
  size_t heard = 0;
  size_t voters = 0;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    if (id == context.id || !peer.answers) continue;
    ++heard;
    if (parts_.roster.votes(id) && (count_probationers || !peer.status.on_probation)) ++voters;
  }
  return heard + 1 == context.size() || voters + context.membership.quorum() > context.size();
}

bool Probation::exposed() const { return rolled_back_ && !has_heard_enough(true); }

bool Probation::listening() const {
  const peers::Context& context = parts_.context;
  if (TESSERA_PLANTED("no_probation") || has_heard_enough(false)) return false;
  if (exposed()) return true;
  const Duration timeout = context.settings.election_timeout;
  return context.now < std::max(began_ + timeout * 3 / 2, starting_ + timeout);
}

ReplicaId Probation::best_witness(std::pair<Term, Index> beyond) const {
  const peers::Context& context = parts_.context;
  if (TESSERA_PLANTED("no_probation")) return kNoReplica;
  const Duration timeout = context.settings.election_timeout;
  ReplicaId best = kNoReplica;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    const std::pair end(peer.status.last_term, peer.status.last);
    // On a long path it takes a while to show that a peer hears this replica.
    const bool reachable = parts_.roster.heard_within(id, 2 * timeout) &&
                           (peer.answers || context.now < peer.first_heard + 3 * timeout);
    if (id != context.id && reachable && end > beyond) {
      best = id;
      beyond = end;
    }
  }
  return best;
}

void Probation::note_first_answers() {
  for (ReplicaId id = 0; id < parts_.context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    if (id == parts_.context.id || !peer.answers || contains(answered_, id)) continue;
    answered_ |= only(id);
    backings_[id] = {next(peer.header.term), peer.status.backed};
  }
}

// Nobody stands without the leader's word or a quorum's, and such a quorum has a member here.
Term Probation::doubtful_term() {
  note_first_answers();
  Term doubtful{};
  for (const auto& [term, backed] : backings_) {
    if ((backed & parts_.context.others() & ~answered_) == 0) continue;
    TESSERA_MARK("an unheard peer may be standing");
    doubtful = std::max(doubtful, term);
  }
  return doubtful;
}

bool Probation::over(Index acknowledged) {
  note_first_answers();
  const peers::Context& context = parts_.context;
  if (context.leader == kNoReplica || context.leads()) return context.leads();
  const peers::Peer& leader = parts_.roster[context.leader];
  if (goal_.first != context.term && leader.answers && leader.status.leader == context.leader &&
      leader.header.term == context.term) {
    goal_ = {context.term, leader.status.last};
  }
  return goal_.first == context.term && acknowledged >= goal_.second;
}

ReplicaId Probation::witness_to_copy() {
  const peers::Context& context = parts_.context;
  if (context.leader != kNoReplica || listening()) led_ = context.now;
  if (context.now < led_ + 2 * context.settings.election_timeout) return kNoReplica;
  const ReplicaId witness = best_witness(parts_.log.end());
  const bool led = witness != kNoReplica && parts_.roster[witness].status.leader != kNoReplica;
  return led ? kNoReplica : witness;
}

void Probation::copy_from(ReplicaId witness, uint64_t room) {
  peers::Context& context = parts_.context;
  if (std::exchange(context.witness, witness) != witness || context.catching_up) copy_.reset();
  if (context.catching_up) return;
  if (!copy_) copy_.emplace(parts_);
  copy_->append_ready(room);
  if (!context.due(ask_due_)) return;
  ask_due_ = context.now + context.settings.heartbeat;
  parts_.post.to_peers(only(witness), wire::TailAsk{copy_->wanted()});
}

void Probation::on_tail(ReplicaId from, wire::Tail tail) {
  const peers::Context& context = parts_.context;
  if (!copy_ || from != context.witness || context.catching_up) return;
  // A late answer may be of a log that the witness has since given up.
  if (std::pair(tail.last_term, tail.last) <= parts_.log.end()) return;
  if (std::exchange(copied_end_, tail.end) != tail.end) copy_.emplace(parts_);
  TESSERA_MARK("witness's log copied");
  const Index wanted = copy_->wanted();
  // A tail that was never committed may contradict the commit. It cannot be elected either.
  if (!copy_->on_append(std::move(tail.append)) && copy_->wanted() != wanted) ask_due_ = {};
}

void Probation::stop_copying() {
  copy_.reset();
  parts_.context.witness = kNoReplica;
}

}  // namespace tessera::consensus
