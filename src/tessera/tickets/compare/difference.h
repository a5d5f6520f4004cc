// What a manifest has that an event lacks.
#pragma once

#include "tessera/tickets/api/addition.h"
#include "tessera/tickets/api/command.h"

namespace tessera::compare {

// A request that is in a log keeps the effect that it had when it was written.
enum class Rules : uint8_t { kOfFormat2, kOfFormat4, kCurrent };

// `wanted` must be valid. A pool's capacity in it is the total. Its terms are ignored.
api::Difference difference(const api::SeatIndex& event, const api::Manifest& wanted,
                           api::Listing listing = api::Listing::kWholeVenue,
                           Rules rules = Rules::kCurrent);

}  // namespace tessera::compare
