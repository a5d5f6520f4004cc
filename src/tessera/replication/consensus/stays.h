#pragma once

#include <map>

#include "tessera/replication/consensus/parts.h"

namespace tessera::consensus {

// A proof shows only that a disk is the newest that its machine has seen. The replica may have run
// on another machine since. So a start without a proof begins a new stay, and has a majority of the
// others record it. A start with a proof asks enough others to meet any such majority.
//
// One that was vouched for asks in the same way, since another copy may have run after the vouch.
// It then begins a stay, and waits for nobody to record it.
//
// Files that were moved ask first too. They then begin a new line of stays, and wait until every
// other place has recorded it. No start outbids a later line, and nobody counts a word from an
// earlier one. So any number of copies that were left behind can do nothing but rejoin.
//
// Release 0.3.0 does outbid any line. So it gets no answer, and has no say, unless it shows the
// deed of its place's latest line. Without answers it neither votes nor acknowledges.
//
// journal/stale-proofs.md has the argument.
class Stays {
 public:
  Stays(Parts& parts, Proof proof);

  // These two return whether the message showed a later stay than this replica's, and so
  // overturned its proof.
  [[nodiscard]] bool on_ask(const peers::Sender& from, wire::StayAsk ask);
  [[nodiscard]] bool on_answer(ReplicaId from, wire::StayAnswer answer);
  // For a peer that is not where the members here say.
  void ask(const peers::Sender& peer);
  void poll();
  // Something else has overturned its proof.
  void on_exposed();
  void on_caught_up();

  // The operator's word lasts until the replica has caught up, or has heard of a later stay.
  [[nodiscard]] bool vouched() const { return vouched_; }
  // Whether a successor may have left these files behind, so that peers hold more. That lasts until
  // they have caught up. Before the pledge, no peer need have known of a successor.
  [[nodiscard]] bool overrules() const {
    return was_succeeded() || (moved_ && parts_.context.pledged < wire::kStaysFormat);
  }
  [[nodiscard]] bool moved() const { return moved_ && !left_behind(); }
  // Whether another copy of these files has taken their place. Only a new vouch undoes that.
  [[nodiscard]] bool left_behind() const { return !vouched_ && !trusted_ && own().is_hearsay(); }
  // The same for the peer that gives this stay as its own.
  [[nodiscard]] bool is_left_behind(const wire::Stay& stay) const;
  // For a witness that runs 0.3.0, whose testimony leaves out its stay.
  [[nodiscard]] wire::Stay stay_of_older(const wire::PeerHeader& witness) const;
  // Its own stay, as far as its peers may hear of it.
  [[nodiscard]] wire::Stay own_to_tell() const;
  // Whether most of its peers look for its place somewhere else.
  [[nodiscard]] bool astray() const {
    return 2 * std::popcount(shunning_) >= parts_.context.size();
  }

  // Whether enough others have answered for this replica to vote and acknowledge.
  [[nodiscard]] bool confirmed() const {
    return !left_behind() && (confirmed_ || trusted_ || !in_force());
  }
  // Whether its stay is on its own disk too. Its next start would otherwise take it for another's.
  [[nodiscard]] bool settled() const;
  // Where that place's log ended when it answered, if it votes by that log, which may have newer
  // members than this one.
  [[nodiscard]] std::optional<Reach> voters_log(ReplicaId id) const { return voters_logs_[id]; }
  // The places whose answers count so far.
  [[nodiscard]] ReplicaSet heard() const { return heard_ | excused(); }

 private:
  [[nodiscard]] bool in_force() const { return parts_.context.size() > 1; }
  // The peers that may be asked.
  [[nodiscard]] ReplicaSet keepers() const;
  // The peers that run an earlier release in format 3. They keep no stays, so they count as heard.
  [[nodiscard]] ReplicaSet excused() const;
  [[nodiscard]] bool asks_first() const { return vouched_ || moved_; }
  [[nodiscard]] bool is_own(const wire::Stay& stay) const;
  [[nodiscard]] wire::Stay own() const;
  // Whether other files have taken its place since these last caught up.
  [[nodiscard]] bool was_succeeded() const;
  [[nodiscard]] std::vector<wire::Stay> to_tell() const;
  [[nodiscard]] wire::StayAsk question(ReplicaSet pass_to) const;
  [[nodiscard]] bool lacks_deed(ReplicaId id, Incarnation incarnation,
                                const std::vector<wire::Stay>& told) const;
  void note_older_copy(const peers::Sender& from);
  [[nodiscard]] bool learn(std::vector<wire::Stay> stays);
  void record(const std::vector<wire::Stay>& stays);
  void ask_anew();
  void begin();
  [[nodiscard]] bool counts(const wire::StayAnswer& answer) const;
  void judge();
  void judge_move();
  void note_shunning(const wire::StayAnswer& answer);

  Parts& parts_;
  bool trusted_;  // By a setting. It tells its peers, but waits for none.
  bool vouched_;
  bool moved_;
  bool must_begin_;
  bool began_ = false;  // In this run.
  bool confirmed_ = false;
  std::map<std::pair<ReplicaId, Incarnation>, wire::StayAnswer> answers_;  // That confirm its stay.
  ReplicaSet heard_ = 0;
  std::array<Instant, kMaxReplicas> answered_{};  // When each place's last answer came.
  std::array<std::optional<Reach>, kMaxReplicas> voters_logs_;
  ReplicaSet shunning_ = 0;
  ReplicaSet older_copies_ = 0;  // Those that the operator has been told of.
  std::optional<Instant> asked_;
  std::pair<wire::Stay, ReplicaSet> told_;  // What it may tell, and whom.
};

}  // namespace tessera::consensus
