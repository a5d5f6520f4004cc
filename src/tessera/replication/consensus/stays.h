#pragma once

#include <map>

#include "tessera/replication/consensus/parts.h"

namespace tessera::consensus {

// A proof shows only that a disk is the newest that its machine has seen. Its volume may have run
// on another machine since. So a start without a proof begins a new stay, and has a majority of the
// others record it. A start with a proof asks enough others to meet any such majority.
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
  // From now on it needs only as many answers as a replica with a proof.
  void on_vouched();
  void on_caught_up() { must_begin_ = false; }

  // Whether an earlier release has moved this replica away from these files. They must rejoin.
  [[nodiscard]] bool left_behind() const { return left_behind_; }
  // The same for the peer that gives this stay as its own.
  [[nodiscard]] bool is_left_behind(const wire::Stay& stay) const;
  [[nodiscard]] wire::Stay own() const;
  // Whether most of its peers look for its place somewhere else.
  [[nodiscard]] bool astray() const {
    return 2 * std::popcount(shunning_) >= parts_.context.size();
  }

  // Whether enough others have answered for this replica to vote and acknowledge.
  [[nodiscard]] bool confirmed() const { return confirmed_ || trusted_ || !in_force(); }
  // Whether its stay is on its own disk. Its next start would otherwise take it for another's.
  [[nodiscard]] bool synced() const;
  [[nodiscard]] bool settled() const { return confirmed() && synced(); }
  // The places whose answers count so far.
  [[nodiscard]] ReplicaSet heard() const { return heard_; }

 private:
  [[nodiscard]] bool in_force() const { return parts_.context.size() > 1; }
  [[nodiscard]] bool is_own(const wire::Stay& stay) const;
  [[nodiscard]] std::vector<wire::Stay> to_tell() const;
  [[nodiscard]] wire::StayAsk question(ReplicaSet pass_to) const;
  [[nodiscard]] bool learn(std::vector<wire::Stay> stays);
  void record(const std::vector<wire::Stay>& stays);
  void ask_anew();
  void begin();
  void judge();
  void note_shunning(const wire::StayAnswer& answer);

  Parts& parts_;
  bool trusted_;  // By a setting. It tells its peers, but waits for none.
  bool must_begin_;
  bool began_ = false;    // In this run.
  bool vouched_ = false;  // Since its stay began.
  bool confirmed_ = false;
  bool left_behind_ = false;
  std::map<std::pair<ReplicaId, Incarnation>, wire::StayAnswer> answers_;  // That confirm its stay.
  ReplicaSet heard_ = 0;
  ReplicaSet shunning_ = 0;
  std::optional<Instant> asked_;
};

}  // namespace tessera::consensus
