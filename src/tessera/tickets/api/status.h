#pragma once

#include <cstdint>
#include <string_view>

// X(enumerator, name, meaning). The order is the encoding, so new ones go last.
// A meaning never changes, since a retry gets the first answer's bytes from any release.
#define TESSERA_STATUSES(X)                                                                      \
  X(kOk, ok, "Done")                                                                             \
  X(kInvalid, invalid, "The command is malformed or outside the limits")                         \
  X(kForbidden, forbidden, "Only an operator may do this")                                       \
  X(kIdReused, id_reused, "This request ID was first used with other content")                   \
  X(kUnknownEvent, unknown_event, "There is no such event")                                      \
  X(kEventArchived, event_archived, "The event has been archived")                               \
  X(kNameTaken, name_taken, "Another event, or one with another manifest, has this name")        \
  X(kEventExists, event_exists, "This event was created with another manifest")                  \
  X(kUnknownSeat, unknown_seat, "The event has no such seat, section, tier or pool")             \
  X(kNotOpen, not_open, "The sale has not opened")                                               \
  X(kClosed, closed, "The sale has closed")                                                      \
  X(kPaused, paused, "The sale is paused")                                                       \
  X(kConflict, conflict, "Some of the named seats are not available")                            \
  X(kSoldOut, sold_out, "Too few of the places asked for are free")                              \
  X(kNoAdjacent, no_adjacent, "Enough seats are free, but not side by side")                     \
  X(kOverLimit, over_limit, "The buyer would pass the event's limit")                            \
  X(kUnknownHold, unknown_hold, "The event never gave out this hold")                            \
  X(kExpired, expired, "The hold has expired")                                                   \
  X(kReleased, released, "The hold was released")                                                \
  X(kAlreadyPurchased, already_purchased, "The hold has become an order")                        \
  X(kNotInHold, not_in_hold, "Some of the named places are not in the hold")                     \
  X(kReferenceTaken, reference_taken, "Another order has this reference")                        \
  X(kUnknownOrder, unknown_order, "There is no such order")                                      \
  X(kNotInOrder, not_in_order, "Some of the named places are not in the order")                  \
  X(kCursorTooOld, cursor_too_old,                                                               \
    "This cursor is lost; for changes read the seat map again, and for offers start at 0")       \
  X(kNoSeats, no_seats, "There are no seats there; standing places are held by their pool")      \
  X(kOrderRefunded, order_refunded,                                                              \
    "The hold was bought, and all of that order has been refunded")                              \
  X(kPlacedOtherwise, placed_otherwise,                                                          \
    "This event exists, in another group or with another expected demand")                       \
  X(kSaleOpen, sale_open, "The sale is open; pause it first")                                    \
  X(kHoldsLive, holds_live, "Some holds are live and can still be bought; let them end first")   \
  X(kOrdersUnseen, orders_unseen,                                                                \
    "Export the orders as they are now, and give that export's seen")                            \
  X(kUnknownChannel, unknown_channel, "The event has no such channel")                           \
  X(kMismatch, mismatch, "These places cannot be added to the event; a dry run says why")        \
  X(kTooMany, too_many, "The event has as many channels, amendments or names as it may")         \
  X(kNameReused, name_reused,                                                                    \
    "An archived event had this name, and a retry could be meant for it; new work needs the ID") \
  X(kGroupClosed, group_closed, "That group is down, draining or retired")                       \
  X(kPayloadsUnseen, payloads_unseen,                                                            \
    "That export left out the payloads; export them too, or ask to discard them")                \
  X(kNotInSeries, not_in_series, "That event is not a live date of this series")                 \
  X(kOverSeriesLimit, over_series_limit, "The buyer would pass the series' limit")               \
  X(kOtherVenue, other_venue, "These dates were not created with the same seats")                \
  X(kDatesLive, dates_live, "The series has live dates; archive them first")                     \
  X(kOtherBuyer, other_buyer, "The hold and the order belong to different buyers")               \
  X(kCancelled, cancelled, "The event has been cancelled")                                       \
  X(kUnknownConsumer, unknown_consumer, "The feed of orders has no such consumer")               \
  X(kFeedUnread, feed_unread,                                                                    \
    "A consumer has yet to acknowledge the event's orders; wait for it, or drop it")             \
  X(kNoWaitingList, no_waiting_list, "The event has no waiting list")                            \
  X(kNotJoined, not_joined, "The buyer has never joined this waiting list")                      \
  X(kAlreadyJoined, already_joined,                                                              \
    "The buyer waits for other places, or has a live offer; leave the list first")               \
  X(kListFull, list_full, "The waiting list has as many buyers as it may")                       \
  X(kOthersWaiting, others_waiting, "These places go to the waiting list first; join it")

namespace tessera::api {

// Anything but kOk is a refusal, which changed nothing.
enum class Status : uint8_t {
#define TESSERA_ENUMERATOR(enumerator, name, meaning) enumerator,
  TESSERA_STATUSES(TESSERA_ENUMERATOR)
#undef TESSERA_ENUMERATOR
};
constexpr size_t kStatusCount = static_cast<size_t>(Status::kOthersWaiting) + 1;

// Such as "sold_out". A number outside the enum gives "unrecognised".
std::string_view name_of(Status status);
// One sentence for a person.
std::string_view meaning_of(Status status);

}  // namespace tessera::api
