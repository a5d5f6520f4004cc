// What a leader records of its election, so that a replica that missed it can check it later.
#pragma once

#include <utility>
#include <vector>

#include "tessera/replication/wire/membership.h"

namespace tessera {

// Where a log ends, as votes compare logs.
using Reach = std::pair<Term, Index>;

// One elector, as it was when it voted.
struct Ballot {
  using Growable = void;
  ReplicaId id = kNoReplica;
  Incarnation incarnation = Incarnation::kNone;
  Term last_term{};
  Index last{};
  bool unproven = false;  // It had no proof that its disk was its newest, and went by witnesses.

  [[nodiscard]] Reach end() const { return {last_term, last}; }
};

struct Election {
  Term term{};
  std::vector<Ballot> ballots;  // The winner's is among them.
};

}  // namespace tessera
