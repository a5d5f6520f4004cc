#pragma once

#include "tessera/replication/consensus/follower.h"

namespace tessera::consensus {

// A replica that starts cannot tell whether its whole machine was rolled back, so it may have
// forgotten entries and votes that a majority counted on. Any peer that it can reach is a witness
// to those. So until it has caught up with a leader, it promises nothing before it has listened for
// its peers, and helps to elect no log that is worse than a witness's.
class Probation {
 public:
  explicit Probation(Parts& parts) : parts_(parts), began_(parts.context.now), led_(began_) {}
  Probation(const Probation&) = delete;
  ~Probation() { stop_copying(); }

  void on_starting() { starting_ = parts_.context.now; }
  void on_receipt(const wire::Receipt& receipt);
  // Whether it knows that it was rolled back, and has yet to hear a witness of every majority that
  // it was in. It then takes no entries either, so that a restart would find out again.
  [[nodiscard]] bool exposed() const;
  // While this holds it neither acknowledges, votes nor stands.
  [[nodiscard]] bool listening() const;
  // Whether it may help to elect a log that ends there.
  [[nodiscard]] bool allows(std::pair<Term, Index> end) const {
    return !listening() && best_witness(end) == kNoReplica;
  }
  // It may have voted in any term that had begun before it listened, so it votes only after a
  // trial.
  void on_trial_granted() { votes_in_ = next(parts_.context.term); }
  [[nodiscard]] bool may_vote() const { return votes_in_ == parts_.context.term; }
  // A term that may have begun although no peer that it hears knows of it, or zero. It may have
  // voted in that one too.
  [[nodiscard]] Term doubtful_term();
  // Whether it now holds all that a leader had after this run began.
  [[nodiscard]] bool over(Index acknowledged);

  // A witness that is not elected would hold up the group, so its log is then copied here. That is
  // as safe as late appends from the leader that wrote it. Returns whom to copy, if anyone.
  [[nodiscard]] ReplicaId witness_to_copy();
  void copy_from(ReplicaId witness, uint64_t room);
  void on_tail(ReplicaId from, wire::Tail tail);
  void stop_copying();

 private:
  void note_first_answers();
  // Whether it has heard all of its peers, or enough voters to meet every majority that it was in.
  [[nodiscard]] bool has_heard_enough(bool count_probationers) const;
  [[nodiscard]] ReplicaId best_witness(std::pair<Term, Index> beyond) const;

  Parts& parts_;
  Instant began_;
  Instant starting_ = Instant::min();  // When a peer last said that it was reading its disk.
  Instant led_;                        // When it last had a leader, or was listening.
  bool rolled_back_ = false;
  Term votes_in_{};
  ReplicaSet answered_ = 0;
  // Whom each peer had allowed to stand, and in which term, when it first answered. Later
  // candidates cannot have had an earlier run's vote.
  std::array<std::pair<Term, ReplicaSet>, kMaxReplicas> backings_{};
  std::pair<Term, Index> goal_;

  std::optional<Follower> copy_;
  Chain copied_end_;
  Instant ask_due_;
};

}  // namespace tessera::consensus
