// A directory from `tessera init` cannot tell whether a copy of it has voted before. Its group can.
#pragma once

#include "tessera/host/server/link.h"
#include "tessera/host/server/whereabouts.h"

namespace tessera::server {

// Asks the other replicas for their terms, and answers such questions itself, on the replica's own
// ports. Returns nothing once all the others have shown that they are founders and never saw an
// election, or else why this one must rejoin. Throws StoppedWaiting if `stop_fd` becomes readable
// first.
//
// A majority would not do: two founders that never started and one copy are a majority, and know
// nothing of what the original and the other two have sold.
std::string find_history(const Options& options, Whereabouts& whereabouts, Link& link, int stop_fd);

}  // namespace tessera::server
