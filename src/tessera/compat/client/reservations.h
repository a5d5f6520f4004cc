// Earlier releases made another manifest of the same file. A stored result or a catalogue entry of
// their time matches only that one, so a repeat of the creation must send it again.
#pragma once

#include "tessera/host/client/submitter.h"

namespace tessera::client {

// Takes the answer to the event's reservation. If the key or the name is taken, it tries the older
// manifests before it calls `done`, and leaves the one that matched in `event`.
Callback with_older_reservations(Submitter& client, std::shared_ptr<PackedEvent> event,
                                 Callback done);

// Takes the answer to the event's CreateEvent, with the entry that was reserved. A program of 0.3.0
// cannot tell some files apart, and calls the import of one a repeat of the other's. If such a
// program made this key's first try, `done` gets the answer that it got, and not `event_exists`.
using OnCreated = std::function<void(api::EventId event, Reply&& reply, Callback done)>;
OnCreated as_the_first_try(Submitter& client, const PackedEvent& event);

}  // namespace tessera::client
