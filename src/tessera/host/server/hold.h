// The process as a holder: no replica runs, and it answers only `tessera recover`.
#pragma once

#include "tessera/host/server/host.h"
#include "tessera/host/server/link.h"
#include "tessera/replication/recovery/messages.h"

namespace tessera::server {

// The replica must stop, and be fenced for this charter.
struct MustHold : std::exception {
  explicit MustHold(recovery::Charter reason) : charter(std::move(reason)) {}
  recovery::Charter charter;
};

// Throws MustHold if a peer has shown a later generation.
void yield_to_later_generation(const Link& link);
// The same if another group has told of one.
void yield_to_later_generation(const Host& host);

struct HoldOptions {
  std::optional<recovery::Charter> charter;  // Without it the directory may be fenced already.
  bool lent = false;                         // As by `tessera recover --lend`.
  int stop_fd = -1;
  uint64_t machine_generation = 0;
};

// Returns once a replica may start on the directory, or for a lender once it is no longer needed.
// Throws StoppedWaiting, MachineRestored, storage::Refusal or a disk's error.
void hold(const Options& options, const HoldOptions& how, Whereabouts& whereabouts, Link& link);

}  // namespace tessera::server
