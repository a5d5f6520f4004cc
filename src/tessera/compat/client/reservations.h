// Earlier releases made another manifest of the same file. A stored result or a catalogue entry of
// their time matches only that one, so a repeat of the creation must send it again.
#pragma once

#include "tessera/host/client/submitter.h"

namespace tessera::client {

// Takes the answer to the event's reservation. If the key or the name is taken, it tries the older
// manifests before it calls `done`, and leaves the one that matched in `event`.
Callback with_older_reservations(Submitter& client, std::shared_ptr<PackedEvent> event,
                                 Callback done);

}  // namespace tessera::client
