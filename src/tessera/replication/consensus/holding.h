#pragma once

#include "tessera/replication/wire/entry.h"

namespace tessera::consensus {

// What a replica held at one moment: where its log ended, and each place's receipt.
struct Holding {
  // Whether that election passed over this log with the help of a replica that had lost entries.
  // What it dropped may then have been answered, though nobody recorded it as committed.
  [[nodiscard]] bool disputes(Term term, const std::vector<Ballot>& ballots) const;

  ReplicaId self = kNoReplica;
  Reach end;
  std::vector<wire::Receipt> receipts;
};

}  // namespace tessera::consensus
