// Which revision each row of PastPrices has. That is its place, unless a restore made them leap.
#pragma once

#include <functional>

#include "tessera/tickets/api/types.h"

namespace tessera::api {

// Call once all the rows of prices are there. `revision_at` takes a place, up to the newest's.
void note_leaps(PastPrices& past, const std::function<Revision(size_t place)>& revision_at);

// The newest revision, which has no row.
Revision revision_after(const PastPrices& past);
// Throws std::out_of_range unless the revision is before that.
const std::vector<Money>& prices_at(const PastPrices& past, Revision revision);

}  // namespace tessera::api
