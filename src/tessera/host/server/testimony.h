// What a machine tells the recovery of another group. See replication/recovery/witnesses.h.
#pragma once

#include "tessera/host/holding/held_directory.h"
#include "tessera/host/server/server.h"
#include "tessera/tickets/moves/custody.h"

namespace tessera::server {

recovery::Testimony testimony_of(moves::Custody& custody);

// For a stopped replica. It applies the whole log in memory, so it takes about as long as a start.
// Empty unless the files are sound, and are those of a voter.
std::optional<recovery::Testimony> testimony_of(const holding::HeldDirectory& directory,
                                                const Options& options);

}  // namespace tessera::server
