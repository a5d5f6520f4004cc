#pragma once

#include <algorithm>

#include "tessera/tickets/api/manifest.h"
#include "tessera/tickets/inventory/holds.h"

namespace tessera::inventory {

// The terms and prices of the holds that were granted between two amendments.
struct Revision {
  HoldNumber holds_before = 0;
  api::Terms terms;
  std::vector<api::Money> prices;  // By tier. A past one may omit them, as in api::PastPrices.

  [[nodiscard]] uint64_t max_hold_ms() const {
    return terms.max_hold_ms != 0 ? terms.max_hold_ms : 2 * terms.hold_ms;
  }
};

// Oldest first. A list never changes once it is shared, so any thread may read it.
using Revisions = std::vector<Revision>;

inline api::Revision revision_of(HoldNumber hold, const Revisions& revisions) {
  return std::ranges::lower_bound(revisions, hold, {}, &Revision::holds_before) -
         revisions.begin() - 1;
}

}  // namespace tessera::inventory
