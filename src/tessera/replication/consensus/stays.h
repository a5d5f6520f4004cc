#pragma once

#include <map>

#include "tessera/replication/consensus/parts.h"

namespace tessera::consensus {

// The first log format in which replicas record stays.
constexpr uint8_t kStaysFormat = 4;

// A proof shows only that a disk is the newest that its machine has seen. The replica may have run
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
  void on_exposed() {
    must_begin_ = true;
    confirmed_ = false;
  }
  // Its own log may be from before the switch to format 4, though the group's is not.
  void on_candidate(const wire::PeerHeader& from) { switched_ |= from.format >= kStaysFormat; }
  // A start that caught up before that switch begins no stay after it.
  void on_caught_up() { must_begin_ = false; }

  // Whether enough others have answered for this replica to vote and acknowledge.
  [[nodiscard]] bool confirmed() const { return confirmed_ || trusted_ || !in_force(); }
  // Whether its stay is on its own disk too. Its next start would otherwise take it for another's.
  [[nodiscard]] bool settled() const;
  // The places whose answers count so far.
  [[nodiscard]] ReplicaSet heard() const { return heard_; }

 private:
  [[nodiscard]] bool in_force() const {
    return (switched_ || parts_.context.format >= kStaysFormat) && parts_.context.size() > 1;
  }
  [[nodiscard]] wire::Stay own() const;
  [[nodiscard]] wire::StayAsk question(ReplicaSet pass_to) const;
  [[nodiscard]] bool learn(const std::vector<wire::Stay>& stays);
  void record(const std::vector<wire::Stay>& stays);
  void ask_anew();
  void begin();
  void judge();

  Parts& parts_;
  bool trusted_;  // By the operator's word. It tells its peers, but waits for none.
  bool switched_ = false;
  bool must_begin_;
  bool began_ = false;  // In this run.
  bool confirmed_ = false;
  std::map<std::pair<ReplicaId, Incarnation>, wire::StayAnswer> answers_;  // That confirm its stay.
  ReplicaSet heard_ = 0;
  std::optional<Instant> asked_;
};

}  // namespace tessera::consensus
