#pragma once

#include "tessera/replication/consensus/stays.h"
#include "tessera/replication/consensus/witnesses.h"

namespace tessera::consensus {

// Lasts from a start, or from when a peer exposes it, until the replica has caught up with a
// leader.
//
// One that cannot prove its disk to be its newest may have forgotten entries, votes and terms that
// a majority counted on. It asks its peers, and promises nothing that their testimony does not show
// to be safe. Timers only choose among safe steps: none ends a wait. With or without a proof, it
// promises nothing until its stay is confirmed.
class Probation {
 public:
  Probation(Parts& parts, const Stays& stays, Proof proof);

  void on_testimony(const wire::PeerHeader& from, wire::Testimony testimony);
  // A peer has shown its disk to be an old one. Returns whether it must now ask for witnesses.
  [[nodiscard]] bool on_exposed(std::string_view why);
  // It has heard of stays, which may show that a witness was left behind.
  void on_stays();
  // The operator's word stands in for witnesses, if nothing speaks against it.
  [[nodiscard]] VouchAnswer vouch();
  void poll();

  [[nodiscard]] bool unproven() const { return witnesses_.has_value(); }
  // It has yet to hear enough witnesses, and takes no part at all.
  [[nodiscard]] bool waiting() const { return witnesses_ && !witnesses_->verdict(); }
  [[nodiscard]] bool may_acknowledge() const;
  // Its witnesses have yet to show what log it may vote for.
  [[nodiscard]] bool abstains() const { return witnesses_ && !floor(); }
  // One with a proof must hear about its stay too, but any quorum that it is in can tell it.
  [[nodiscard]] bool may_vote() const { return !abstains() && (stays_.confirmed() || !unproven()); }
  // Whether it may help to elect a log that ends there.
  [[nodiscard]] bool allows(Reach end) const { return stays_.confirmed() && reaches_floor(end); }
  // Whether it may have voted in this term already.
  [[nodiscard]] bool term_spent() const;
  // Whether it must begin a new term to take part, so that its earlier word can count no more.
  [[nodiscard]] bool wants_new_term();
  // Whose log it should copy, if anyone's. A witness that is not elected would hold up the group.
  [[nodiscard]] ReplicaId witness_to_copy();
  // Whether it now holds all that a leader had after this run began.
  [[nodiscard]] bool over(Index acknowledged);
  // Those whose absence keeps it from taking part, for the operator.
  [[nodiscard]] ReplicaSet awaited() const;

 private:
  [[nodiscard]] const Witnesses::Verdict* verdict() const {
    return witnesses_ && witnesses_->verdict() ? &*witnesses_->verdict() : nullptr;
  }
  [[nodiscard]] const Reach* floor() const {
    return verdict() != nullptr && verdict()->floor ? &*verdict()->floor : nullptr;
  }
  [[nodiscard]] bool reaches_floor(Reach end) const {
    return !witnesses_ || (floor() && end >= *floor());
  }
  // The best log that it may help to elect, of the peers that it can reach.
  [[nodiscard]] ReplicaId best_witness() const;
  // Whether this replica or a live peer hears a leader.
  [[nodiscard]] bool leader_known() const;

  Parts& parts_;
  const Stays& stays_;
  bool exposed_ = false;  // In this run.
  bool exposed_before_;
  std::optional<Witnesses> witnesses_;  // Empty while its disk is proven.
  Instant began_;
  Instant inquiry_due_;
  Instant hindered_;  // Since when it has had a reason to begin a new term.
  Instant led_;       // When it last had a leader, or no floor.
  std::pair<Term, Index> goal_;
};

}  // namespace tessera::consensus
