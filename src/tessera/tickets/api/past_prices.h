// Which revision each row of PastPrices has. That is its place, unless a restore made them leap.
#pragma once

#include <functional>

#include "tessera/tickets/api/types.h"

namespace tessera::api {

// An empty row has the prices of the one before it. Release 0.3.0 cannot read such a row, so only
// an event with more revisions than that release allowed may have one.
bool may_omit_prices(size_t revisions, size_t tiers);
// Empties the rows that repeat the one before, if it may.
void omit_repeats(PastPrices& past, size_t tiers);

// Call once all the rows of prices are there. `revision_at` takes a place, up to the newest's.
void note_leaps(PastPrices& past, const std::function<Revision(size_t place)>& revision_at);

// The newest revision, which has no row.
Revision revision_after(const PastPrices& past);
// Throws std::out_of_range unless the revision is before that.
const std::vector<Money>& prices_at(const PastPrices& past, Revision revision);

}  // namespace tessera::api
