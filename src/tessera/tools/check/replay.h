// Checks one event's record: exactly-once first, then every answer against the model.
#pragma once

#include "tessera/tools/check/background.h"
#include "tessera/tools/check/exchange.h"
#include "tessera/tools/check/itinerary.h"

namespace tessera::check {

// Takes the event's chunks from the spool. The exchange tells the clocks of their origins. Each
// request's place in the log goes to `marks`. The background's lists must be sorted.
void check_event(uint64_t event, Spool& spool, const Exchange& exchange,
                 const Background& background, MarkWriter& marks, Verdict& verdict);

}  // namespace tessera::check
