#pragma once

#include <deque>

#include "tessera/ports/log.h"
#include "tessera/wire/membership.h"

namespace tessera::replica {

// Collects what a replica finds on its disk at start.
class Recovery {
 public:
  // `checkpoint` is the service's. Without one it is index 0 and the configured addresses, as a
  // founding_membership.
  explicit Recovery(CheckpointMeta checkpoint);

  // Takes the log's records, oldest first. False means that the log is damaged.
  [[nodiscard]] bool add(RecordKind kind, Index index, ByteView record);
  // Call last. False means that entries are missing between the checkpoint and the log.
  [[nodiscard]] bool finish();
};

}  // namespace tessera::replica
