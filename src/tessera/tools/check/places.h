// Sets of seats, for the model. All but tidy() take and give runs that ascend and never touch.
#pragma once

#include <optional>

#include "tessera/tickets/api/types.h"

namespace tessera::check {

// Sorts and joins the runs, and clears the pool of no standing. Empty if the runs are malformed.
std::optional<api::Places> tidy(api::Places places);

// It goes through `seats` one by one, so they must be few.
api::SeatRuns without(const api::SeatRuns& seats, const api::SeatRuns& removed);
// The same, where any standing places are of one pool. Their count stops at 0.
api::Places without(const api::Places& places, const api::Places& removed);
// Whether `whole` has all of the part's seats, and as many standing places in the same pool.
bool includes(const api::Places& whole, const api::Places& part);

}  // namespace tessera::check
