#include "tessera/replication/consensus/probation.h"

#include "tessera/base/hooks.h"

namespace tessera::consensus {
namespace {

// In election timeouts. A new term costs the others an election, so they first get time to finish
// one of their own, and a last witness gets time to answer.
constexpr int kNewTermPatience = 4;
// A witness gets this many to be elected before its log is copied.
constexpr int kCopyPatience = 2;
// A wait of fewer is part of any start, and not worth a word.
constexpr int kQuietWait = 2;

}  // namespace

Probation::Probation(Parts& parts, const Stays& stays, Proof proof)
    : parts_(parts),
      stays_(stays),
      exposed_before_(proof == Proof::kShort),
      began_(parts.context.now) {
  const peers::Context& context = parts.context;
  if (proof != Proof::kNewest && context.size() > 1 && !context.settings.trust_unproven_disks &&
      !TESSERA_PLANTED("no_probation")) {
    TESSERA_MARK("start without a proof");
    witnesses_.emplace(context.id);
  }
}

void Probation::on_testimony(const wire::PeerHeader& from, wire::Testimony testimony) {
  const peers::Context& context = parts_.context;
  if (!witnesses_ || testimony.asked_by != context.run) return;
  if (stays_.is_left_behind(testimony.stay)) return;
  if (waiting()) hindered_ = context.now;
  if (abstains()) led_ = context.now;
  witnesses_->hear(from, std::move(testimony), parts_.log.end(), context.membership);
}

void Probation::on_stays() {
  if (!witnesses_) return;
  witnesses_->dismiss(std::bind_front(&Stays::is_left_behind, &stays_), parts_.log.end(),
                      parts_.context.membership);
}

VouchAnswer Probation::vouch() {
  if (!witnesses_) return VouchAnswer::kNeedless;
  if (awaited() == 0 || !stays_.synced()) return VouchAnswer::kNotWaiting;
  if ((exposed_ || exposed_before_)) return VouchAnswer::kShort;
  TESSERA_MARK("a vouch stands in for witnesses");
  witnesses_.reset();
  return VouchAnswer::kTaken;
}

bool Probation::on_exposed(std::string_view why) {
  const peers::Context& context = parts_.context;
  if (TESSERA_PLANTED("no_probation") || std::exchange(exposed_, true)) return false;
  context.observer.note(
      std::string(why) +
      ". It takes no part until it has heard a majority of the group besides itself");
  if (!witnesses_) witnesses_.emplace(context.id);
  context.observer.proof_changed(Proof::kNone);
  context.observer.shown_short(why);
  return true;
}

void Probation::poll() {
  peers::Context& context = parts_.context;
  if (!witnesses_ || !context.due(inquiry_due_)) return;
  inquiry_due_ = context.now + context.settings.heartbeat;
  context.wake_at(inquiry_due_);
  parts_.post.to_peers(context.others(), wire::Inquiry{context.run});
}

// A vote was also a promise to the candidate to acknowledge nothing more in earlier terms.
bool Probation::may_acknowledge() const {
  if (!stays_.confirmed()) return false;
  return !witnesses_ || (verdict() != nullptr && parts_.context.term >= verdict()->spent);
}

bool Probation::term_spent() const {
  return verdict() != nullptr && parts_.context.term <= verdict()->spent;
}

bool Probation::leader_known() const {
  const peers::Context& context = parts_.context;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (parts_.roster.alive(id) && parts_.roster[id].status.leader != kNoReplica) return true;
  }
  return context.leader != kNoReplica;
}

bool Probation::wants_new_term() {
  const peers::Context& context = parts_.context;
  const peers::Roster& roster = parts_.roster;
  if (verdict() == nullptr || context.term > verdict()->begun) return false;
  const bool led = leader_known();
  if (led && may_acknowledge()) {  // It can catch up with that leader instead.
    hindered_ = context.now;
    return false;
  }
  ReplicaSet able = 0;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (roster.alive(id) && roster.would_vote(id)) able |= only(id);
  }
  // Until the statuses have come, there may be a leader.
  const bool informed = context.membership.is_quorum(roster.all_alive() & context.others());
  return (informed && !led && !context.membership.is_quorum(able & context.others())) ||
         context.now > hindered_ + kNewTermPatience * context.settings.election_timeout;
}

ReplicaId Probation::best_witness() const {
  const peers::Context& context = parts_.context;
  ReplicaId best = kNoReplica;
  Reach furthest;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    const peers::Peer& peer = parts_.roster[id];
    const Reach end(peer.status.last_term, peer.status.last);
    const bool reachable =
        peer.answers && parts_.roster.heard_within(id, 2 * context.settings.election_timeout);
    if (id != context.id && reachable && reaches_floor(end) && end > furthest) {
      best = id;
      furthest = end;
    }
  }
  return best;
}

ReplicaId Probation::witness_to_copy() {
  const peers::Context& context = parts_.context;
  if (context.leader != kNoReplica) led_ = context.now;
  if (abstains() || reaches_floor(parts_.log.end()) ||
      context.now < led_ + kCopyPatience * context.settings.election_timeout) {
    return kNoReplica;
  }
  const ReplicaId witness = best_witness();
  const bool led = witness != kNoReplica && parts_.roster[witness].status.leader != kNoReplica;
  return led ? kNoReplica : witness;
}

bool Probation::over(Index acknowledged) {
  const peers::Context& context = parts_.context;
  if (!stays_.settled()) return false;
  if (context.leader == kNoReplica || context.leads()) return context.leads();
  const peers::Peer& leader = parts_.roster[context.leader];
  if (goal_.first != context.term && leader.answers && leader.status.leader == context.leader &&
      leader.header.term == context.term) {
    goal_ = {context.term, leader.status.last};
  }
  return goal_.first == context.term && acknowledged >= goal_.second;
}

ReplicaSet Probation::awaited() const {
  const peers::Context& context = parts_.context;
  if (!witnesses_) return 0;
  if (stays_.astray() || context.now < began_ + kQuietWait * context.settings.election_timeout) {
    return 0;
  }
  if (waiting()) return context.others() & ~witnesses_->heard();
  if (!stays_.confirmed()) return context.others() & ~stays_.heard();
  const bool held_back =
      abstains() || (!reaches_floor(parts_.log.end()) && best_witness() == kNoReplica);
  if (!held_back || leader_known()) return 0;
  ReplicaSet missing = 0;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (!parts_.roster.alive(id) || !parts_.roster.votes(id)) missing |= only(id);
  }
  return context.others() & missing;
}

}  // namespace tessera::consensus
