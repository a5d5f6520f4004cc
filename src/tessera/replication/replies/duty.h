#pragma once

#include "tessera/replication/ports/answer_waits.h"
#include "tessera/replication/replies/courier.h"
#include "tessera/replication/replies/keeping.h"

namespace tessera::replies {

// Decides which applied bodies this replica answers, and when: its own share, the share of a
// replier that has gone quiet, and whatever a client probes for. No answer leaves before a majority
// has synced the body's extra.
class Duty {
 public:
  Duty(peers::Context& context, const peers::Roster& roster, Keeping& keeping, const Relay& relay,
       Courier& courier)
      : context_(context), roster_(roster), keeping_(keeping), relay_(relay), courier_(courier) {}

  // The entry's bodies that are this replica's to answer: as its replier, or as their relay.
  [[nodiscard]] uint64_t share_of(const consensus::HeldEntry& entry) const;

  // In log order. After a snapshot there is a gap.
  void on_applied(AppliedEntry applied);
  // For a body of an applied entry. False if its answers are no longer here.
  [[nodiscard]] bool on_probe(const bodies::Body& body);
  [[nodiscard]] bool keeps_answers_of(Index applied) const {
    return !recent_.empty() && recent_.front()->entry->index <= applied;
  }
  void poll();
  // Of the bodies that it has answered.
  [[nodiscard]] const StageWaits& waits() const { return waits_; }
  [[nodiscard]] const AnswerWaits& answer_waits() const { return answer_waits_; }

  // Given the last applied index, the index up to which this replica owes nothing.
  [[nodiscard]] Index replied(Index applied) const;
  [[nodiscard]] size_t owed() const { return debts_.size(); }
  [[nodiscard]] const std::array<uint32_t, kMaxReplicas>& probes_against() const {
    return probes_against_;
  }
  // Whether peers should soon hear of something here. It resets.
  bool take_changed() { return std::exchange(changed_, false); }
  [[nodiscard]] bool has_wanted() const { return !wanted_.empty(); }
  std::vector<wire::EntryBodies> take_wanted(size_t limit);

 private:
  enum class Cause : uint8_t { kAssigned, kStandby, kProbe };
  struct Recent : AppliedEntry {
    Instant applied;
    size_t bytes = 0;
    bool stood_in = false;
    uint64_t owed = 0;  // Bodies with a debt, to which a probe adds nothing.
    // Its bodies' copies as of that poll. In a stall, probes make a debt for each body.
    uint64_t judged_in = 0;
    uint64_t safe = 0;
    uint64_t orphans = 0;
  };
  struct Debt {
    std::shared_ptr<Recent> recent;
    uint64_t bodies;
    Cause cause;
    Instant since;
    Instant next_want;
    bool wanted = false;
    uint64_t judged = 0;  // How often its copies have been counted.
  };

  // In a full group all are late, and stepping in for them takes what would have served others.
  [[nodiscard]] bool full() const { return roster_.grant().grant.sheds(); }
  [[nodiscard]] Duration answer_life() const;
  [[nodiscard]] Duration copies_patience(const consensus::HeldEntry& entry, uint64_t bodies) const;
  void owe(const std::shared_ptr<Recent>& recent, uint64_t bodies, Cause cause);
  // Returns whether the debt is settled.
  bool pay(Debt& debt);
  [[nodiscard]] Stages stages_of(const Debt& debt, const bodies::Body& body) const;
  void count_reply(Cause cause);
  // Answers the entries that were applied `delay` ago, if their replier has not got as far.
  void stand_by(size_t& watched, Duration delay, Index wire::Status::*progress);
  [[nodiscard]] ReplicaId standby_for(ReplicaId replier) const;
  void drop_extras();
  void forget_old();

  peers::Context& context_;
  const peers::Roster& roster_;
  Keeping& keeping_;
  const Relay& relay_;
  Courier& courier_;
  StageWaits waits_;
  AnswerWaits answer_waits_;

  std::deque<std::shared_ptr<Recent>> recent_;
  size_t recent_bytes_ = 0;
  // How many of recent_ the standby has seen applied, and answered, by their replier.
  size_t seen_applied_ = 0;
  size_t seen_replied_ = 0;
  size_t thinned_ = 0;  // How many have had their extras dropped.
  std::vector<Debt> debts_;
  std::deque<wire::EntryBodies> wanted_;
  std::array<uint32_t, kMaxReplicas> probes_against_{};
  bool changed_ = false;
  uint64_t polls_ = 0;
};

}  // namespace tessera::replies
