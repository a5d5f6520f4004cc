// Sets of seats, as runs. A canonical list ascends, and its runs never touch.
#pragma once

#include "tessera/tickets/api/types.h"

namespace tessera::inventory {

// Makes untrusted runs canonical. False if one is empty, overflows or overlaps another.
[[nodiscard]] bool normalize(api::SeatRuns& seats);
// The same, and clears the pool of an empty standing part. Also false if there is no place.
[[nodiscard]] bool normalize(api::Places& places);

// These take and give canonical places. Standing, where both have it, is of the same pool.
api::SeatRuns without(const api::SeatRuns& seats, const api::SeatRuns& removed);
api::SeatRuns either(api::SeatRuns seats, const api::SeatRuns& more);
// Standing stops at zero.
api::Places without(const api::Places& places, const api::Places& removed);
// The two share no seat.
api::Places joined(api::Places places, const api::Places& added);

// Takes canonical places, of any pools.
bool includes(const api::Places& whole, const api::Places& part);

}  // namespace tessera::inventory
