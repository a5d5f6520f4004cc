#pragma once

#include "tessera/compat/api/quirk.h"
#include "tessera/tickets/compare/difference.h"

namespace tessera::quirk {

// Best-available says `sold_out` even where the filter matches no seat at all.
constexpr Quirk kNoSeatsIsSoldOut{1};
// Buying a hold again gives the receipt as it first was.
constexpr Quirk kRepeatGetsFirstReceipt{1};
// Reserving an archived event's name finds that event.
constexpr Quirk kRetiredNameStaysTaken{1};
// A repeated reservation may ask for another group or demand.
constexpr Quirk kAnyPlacingMatches{1};
// The feed does not say that a channel's standing places were never among the free ones.
constexpr Quirk kChannelHoldsUnshown{2};
// A record that blocks or unblocks seats does not say which revision's prices the feed is to show.
constexpr Quirk kBlocksStateNoRevision{2};
// A new channel may have no places.
constexpr Quirk kEmptyChannelIsMade{2};
// A manifest that adds places may leave out some that the event has.
constexpr Quirk kUnlistedPlacesPass{3};

// An order of format 1 keeps its payload's checksum.
inline Checksum kept_checksum_of(const Request& request) {
  return request.format == 1 ? request.payload_checksum : Checksum{};
}

inline compare::Rules comparison_in(uint8_t format) {
  return format < 3 ? compare::Rules::kOfFormat2 : compare::Rules::kCurrent;
}

}  // namespace tessera::quirk
