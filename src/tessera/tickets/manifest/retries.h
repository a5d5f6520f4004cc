// A keyed addition may be the retry of one that was read otherwise: by an earlier release, or
// before its event was amended. Keys from before log format 5 know only that first reading.
#pragma once

#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// Whether an earlier try may have added these places. If so, sending them again adds nothing.
bool may_have_added(const api::SeatIndex& event, const api::Manifest& places);

// What to send under the key, each in turn while the answer is `id_reused`. Only the first can take
// effect. Empty if the file is to be refused at once.
std::vector<api::Manifest> readings_to_send(const Import& import, const api::SeatIndex& event,
                                            bool has_key);

}  // namespace tessera::manifest
