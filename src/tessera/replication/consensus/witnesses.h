#pragma once

#include <functional>
#include <map>
#include <optional>

#include "tessera/replication/wire/peer_messages.h"

namespace tessera::consensus {

// Works out from its peers' testimony what a replica may have promised, if its disk is an old one.
// Every quorum that it was in has a member in any majority of the others.
class Witnesses {
 public:
  struct Verdict {
    // It has acknowledged nothing in a later term. But its word may still be on its way, and
    // complete a quorum with a peer that remains in this one.
    Term begun{};
    // It has voted in no later term. This is the one after `begun` if an unheard peer may stand.
    Term spent{};
    // Known once a majority of the others have left `begun` for good. A log that reaches as far has
    // every entry that was or will be committed on its word.
    std::optional<Reach> floor;
  };

  explicit Witnesses(ReplicaId self) : self_(self) {}

  // The testimony must answer this run. `own` and `members` are those of this replica's log.
  void hear(const wire::PeerHeader& from, wire::Testimony testimony, Reach own,
            const Membership& members);
  // Forgets the witnesses that gave such a stay as their own.
  void dismiss(const std::function<bool(const wire::Stay&)>& such, Reach own,
               const Membership& members);
  // Empty until it has heard a majority of the others that vote.
  [[nodiscard]] const std::optional<Verdict>& verdict() const { return verdict_; }
  // The places whose voters it has heard.
  [[nodiscard]] ReplicaSet heard() const { return heard_; }

 private:
  // One incarnation of a peer.
  struct Witness {
    // Later terms and candidates cannot have had the word of an earlier run.
    Term first_term{};
    ReplicaSet first_backed = 0;
    ReplicaId first_vote = kNoReplica;
    wire::Testimony latest;
    // A term that it had synced, and where its log then ended.
    Term settled_term{};
    Reach settled;
  };

  void note_settled(Witness& witness, Term term) const;
  [[nodiscard]] auto best_log() const;
  void judge(Reach own, const Membership& own_members);

  ReplicaId self_;
  std::map<std::pair<ReplicaId, Incarnation>, Witness> witnesses_;
  ReplicaSet heard_ = 0;
  std::optional<Verdict> verdict_;
};

}  // namespace tessera::consensus
