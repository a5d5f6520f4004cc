// A stopped replica's log: what it amounts to, and the first checkpoint that is made from it.
#pragma once

#include "tessera/replication/ports/service.h"
#include "tessera/replication/recovery/messages.h"
#include "tessera/replication/replica/replica.h"

namespace tessera::recovery {

// The records of the entries after `start`.
struct Tail {
  using Growable = void;
  Index start{};
  std::deque<Bytes> entries;

  [[nodiscard]] Index last() const { return start + entries.size(); }
};

// One log, as a holder keeps it.
struct ReadLog {
  LogSummary summary;
  wire::VoteRecord vote;
  Tail tail;
};

// `read` has been finished. `lineage` is its directory's, if the log is in place there.
ReadLog digest_log(replica::Recovery read, const std::optional<Lineage>& lineage);

// What a running replica answers, but for what only its host knows.
Holding holding_of(const replica::Replica& replica, ReplicaId place, Incarnation incarnation,
                   const Lineage& lineage, Directory& directory);

// Brings a service from its checkpoint `at` to the end of `best`, committed or not, and returns the
// new point. `own` bridges any gap up to the start of `best`. Throws std::runtime_error if they do
// not join up to the end that `build` names.
CheckpointMeta replay(Service& service, CheckpointMeta at, const Tail& own, const Tail& best,
                      const Build& build);

// The new generation's first checkpoint, at the index after `end`.
CheckpointMeta founding_meta(CheckpointMeta end, const Build& build);

}  // namespace tessera::recovery
