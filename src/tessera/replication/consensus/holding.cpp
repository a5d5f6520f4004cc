#include "tessera/replication/consensus/holding.h"

namespace tessera::consensus {

// Each receipt is for an acknowledgement in a term up to the end's, and so from before those votes.
bool Holding::disputes(Term term, const std::vector<Ballot>& ballots) const {
  if (term <= end.first) return false;
  size_t rolled_back = 0;
  bool believed = false;
  for (const Ballot& ballot : ballots) {
    if (ballot.end() >= end) return false;
    // Its own receipt is its commit, which may have moved since its vote.
    if (ballot.id == self || ballot.id >= receipts.size()) continue;
    if (!receipts[ballot.id].exposes(ballot.incarnation, ballot.end())) continue;
    ++rolled_back;
    believed |= !ballot.unproven;
  }
  // Witnesses make up for one old disk, but not for two.
  return believed || rolled_back > 1;
}

}  // namespace tessera::consensus
