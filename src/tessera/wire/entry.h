// What the leader orders, and the log records that hold it.
#pragma once

#include "tessera/wire/body.h"
#include "tessera/wire/membership.h"

namespace tessera::wire {

// With neither bodies nor members, it is a new term's no-op.
struct Entry {
  Term term{};
  UnixMs time = 0;
  ReplicaId replier = kNoReplica;
  std::vector<BodyRef> bodies;
  std::optional<Membership> membership;

  // Whether an entry from outside is safe to take into a group of this size.
  [[nodiscard]] bool valid(size_t group_size) const;
};
// What an entry takes on the wire, apart from its bodies.
constexpr size_t kMaxEntryOverheadBytes = 24;

// An entry record, in the log and in catch-up: the entry, then each body's core.
struct StoredEntry {
  Entry entry;
  std::vector<ByteView> cores;
};
// Takes one entry record off the front of `bytes`, and checks the cores' digests.
std::optional<StoredEntry> take_stored_entry(ByteView& bytes);

// A payload record is this, then the body's extra.
struct StoredPayload {
  BodyKey body;
};

struct StoredVote {
  Term term{};
  ReplicaId voted_for = kNoReplica;
};

}  // namespace tessera::wire
