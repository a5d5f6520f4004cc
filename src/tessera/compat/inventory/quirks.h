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
// A manifest in which a pool grows may lower a channel's share of it, or leave that out.
constexpr Quirk kLowerSharesPass{4};
// A new channel's name may differ from another's only in its spelling.
constexpr Quirk kLookAlikeChannelIsMade{4};
// A change of a channel uses up as much of an event's revisions as an amendment.
constexpr Quirk kEveryRevisionWeighs{4};
// A refund has no record in the feed of orders, so its order's purchase shows it.
constexpr Quirk kRefundLeavesNoEdit{5};
// `sold_out` does not say how many places may come back.
constexpr Quirk kSoldOutIsBare{5};
// A hold can be extended only up to the cap that it was granted with.
constexpr Quirk kHoldKeepsItsCap{5};

// An order of format 1 keeps its payload's checksum.
inline Checksum kept_checksum_of(const Request& request) {
  return request.format == 1 ? request.payload_checksum : Checksum{};
}

inline compare::Rules comparison_in(uint8_t format) {
  if (format < 3) return compare::Rules::kOfFormat2;
  return kLowerSharesPass.in(format) ? compare::Rules::kOfFormat4 : compare::Rules::kCurrent;
}

}  // namespace tessera::quirk
