// Checks one event's record: exactly-once first, then every answer against the model.
#pragma once

#include "tessera/tools/check/exchange.h"
#include "tessera/tools/check/itinerary.h"

namespace tessera::check {

// The exchange tells the clocks of the chunks' origins. Each request's place in the log goes to
// `marks`.
void check_event(uint64_t event, const std::vector<Chunk>& chunks, const Exchange& exchange,
                 Standstills standstills, Arrivals arrivals, MarkWriter& marks, Verdict& verdict);

}  // namespace tessera::check
