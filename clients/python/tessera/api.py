"""Written by clients/generate from openapi.yaml. Change that file, and run it again."""
# flake8: noqa

from typing import Literal, NotRequired, TypedDict

from ._request import ABSENT, Request, Route, operation

# Store it as text, since the number of a series or a date passes 2^63
EventId = str
# A number below 2^64
Decimal = str
Time = str
OrderId = str
# In minor units
Money = int
Seat = TypedDict("Seat", {
    "section": str,
    "row": str,
    "seat": str,
    "tier": str,
    "price": Money,
})
ProblemRowsNotListedItem = TypedDict("ProblemRowsNotListedItem", {
    "section": str,
    "row": str,
    "first": str,
    "last": str,
    "count": int,
})
ProblemErrorsItem = TypedDict("ProblemErrorsItem", {
    "line": NotRequired[int],
    "message": str,
})
Problem = TypedDict("Problem", {
    "type": str,
    "title": str,
    "status": int,
    "detail": NotRequired[str],
    "code": Literal["invalid", "forbidden", "id_reused", "unknown_event", "event_archived",
        "name_taken", "event_exists", "unknown_seat", "not_open", "closed", "paused", "conflict",
        "sold_out", "no_adjacent", "over_limit", "unknown_hold", "expired", "released",
        "already_purchased", "not_in_hold", "reference_taken", "unknown_order", "not_in_order",
        "cursor_too_old", "no_seats", "order_refunded", "placed_otherwise", "sale_open",
        "holds_live", "orders_unseen", "unknown_channel", "mismatch", "too_many", "name_reused",
        "group_closed", "payloads_unseen", "not_in_series", "over_series_limit", "other_venue",
        "dates_live", "other_buyer", "cancelled", "unknown_consumer", "feed_unread",
        "no_waiting_list", "not_joined", "already_joined", "list_full", "others_waiting",
        "invalid_manifest", "unauthorized", "no_such_path", "wrong_method", "malformed_http",
        "head_too_large", "body_too_large", "too_slow", "too_many_connections", "overloaded",
        "payload_damaged", "length_required", "timed_out", "unreachable", "internal_error"],
    # After `unknown`, retry with the same key to find out
    "outcome": Literal["not_done", "unknown"],
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    "position": NotRequired[Decimal],
    "time": NotRequired[Time],
    # For `order_refunded`
    "order": NotRequired[OrderId],
    # The date that a package was refused for
    "part": NotRequired[EventId],
    # For `conflict`, every named seat that was not available
    "seats": NotRequired[list[Seat]],
    # For `sold_out`, how many of the places asked for are only held. Absent if none
    "may_return": NotRequired[int],
    # For `feed_unread`
    "consumer": NotRequired[str],
    # For `mismatch`, how many of the event's seats a whole venue lacks
    "seats_not_listed": NotRequired[int],
    # The first 1,000 runs of those seats
    "rows_not_listed": NotRequired[list[ProblemRowsNotListedItem]],
    "pools_not_listed": NotRequired[list[str]],
    # For `invalid_manifest`, and a dry run's `mismatch`
    "errors": NotRequired[list[ProblemErrorsItem]],
})
SeatLabelsItem = TypedDict("SeatLabelsItem", {
    "section": str,
    "row": str,
    "seat": str,
})
SeatLabels = list[SeatLabelsItem]
Best = TypedDict("Best", {
    "count": int,
    "section": NotRequired[str],
    "tier": NotRequired[str],
    "allow_split": NotRequired[bool],
})
StandingCount = TypedDict("StandingCount", {
    "pool": str,
    "count": int,
})
# For an exchange. This order's places do not count against the buyer's limits
CreateHoldReplaces = TypedDict("CreateHoldReplaces", {
    "order": OrderId,
    # If it is on another date of the series
    "event": NotRequired[str],
})
# Up to 16 KiB of your own text. A purchase's is kept with its order.
Payload = str
# The payload as any bytes
PayloadBase64 = str
Standing = TypedDict("Standing", {
    "pool": str,
    "count": int,
    "tier": str,
    "price": Money,
})
# It can't be guessed. Whoever has it can buy or release the hold.
HoldId = str
# The hold's earliest end. It ends later by any outage of over 5 s, and by any time for which a move
# or an operator has frozen it. A step of the cluster's clocks by over 5 s takes this time along.
Expiry = str
Held = TypedDict("Held", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
    "hold": HoldId,
    "expires_at": Expiry,
})
Wish = TypedDict("Wish", {
    # A date's name or ID
    "event": str,
    "seats": NotRequired[SeatLabels],
    "best": NotRequired[Best],
    "standing": NotRequired[StandingCount],
    "channel": NotRequired[str],
})
# The name that `event` had within the last second. Only reads of one series, hold or order have it,
# and they may lack it while group 0 is down.
DateName = str
PartsItem = TypedDict("PartsItem", {
    "event": EventId,
    "name": NotRequired[DateName],
    "order": NotRequired[OrderId],
    "seats": NotRequired[list[Seat]],
    "standing": NotRequired[Standing],
    "total": Money,
})
# Of a package. Each has its places while it is held, and then its order in that date
Parts = list[PartsItem]
Package = TypedDict("Package", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
    "hold": HoldId,
    "expires_at": Expiry,
    "parts": Parts,
})
GetHoldAnswer = TypedDict("GetHoldAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
    "hold": HoldId,
    "buyer": Decimal,
    "expires_at": Expiry,
})
# Only if some of the order has been refunded since
PurchasedRefunded = TypedDict("PurchasedRefunded", {
    "places": int,
    "amount": Money,
})
Purchased = TypedDict("Purchased", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "parts": NotRequired[Parts],
    "order": OrderId,
    "total": Money,
    # Only if some of the order has been refunded since
    "refunded": NotRequired[PurchasedRefunded],
})
ExtendHoldAnswer = TypedDict("ExtendHoldAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "expires_at": Expiry,
})
Answer = TypedDict("Answer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
})
# What an entry of a waiting list asks for
Wanted = TypedDict("Wanted", {
    "best": NotRequired[Best],
    "standing": NotRequired[StandingCount],
})
EntryAnswer = TypedDict("EntryAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "buyer": Decimal,
    # At the time of the read. Only `offered` comes with places, `total` and `expires_at`
    "state": Literal["waiting", "offered", "expired", "released", "purchased", "left",
        "over_limit"],
    # The buyer joined before the draw
    "in_draw": bool,
    "wanted": Wanted,
    "hold": NotRequired[HoldId],
    "seats": NotRequired[list[Seat]],
    "standing": NotRequired[Standing],
    "total": NotRequired[Money],
    "expires_at": NotRequired[Expiry],
    # From 1, while it waits after the draw. It may be a little too high
    "place_in_line": NotRequired[int],
    # For `purchased`
    "order": NotRequired[OrderId],
})
WaitingListAnswer = TypedDict("WaitingListAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    # Buyers who have ever joined
    "entries": int,
    "waiting": int,
    # Ever made
    "offers": int,
    "live_offers": int,
    # 0 is no cap
    "max_offers": int,
    # The last offer's
    "cursor": Decimal,
    # The SHA-256 of the secret
    "commitment": str,
    # It decides the draw. Absent until then
    "secret": NotRequired[str],
})
# A hold that the waiting list has made
Offer = TypedDict("Offer", {
    "buyer": Decimal,
    # At the time of the read. Only `offered` comes with places, `total` and `expires_at`
    "state": Literal["waiting", "offered", "expired", "released", "purchased", "left",
        "over_limit"],
    # The buyer joined before the draw
    "in_draw": bool,
    "wanted": Wanted,
    "hold": HoldId,
    "seats": NotRequired[list[Seat]],
    "standing": NotRequired[Standing],
    "total": NotRequired[Money],
    "expires_at": NotRequired[Expiry],
    # It is also the hold's `hold_number` in the changes
    "cursor": Decimal,
})
ListOffersAnswer = TypedDict("ListOffersAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "offers": list[Offer],
    "next": Decimal,
})
RefundOrderAnswer = TypedDict("RefundOrderAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "places": int,
    "amount": Money,
})
# Places that the order still has. As in a refund, `standing.count` is a running total: all that the
# order is to have had refunded for `give_up`, or to have passed on for `pass_on`.
Tickets = TypedDict("Tickets", {
    "seats": NotRequired[SeatLabels],
    "standing": NotRequired[StandingCount],
})
# Of an order's tickets. A seat's rises whenever it changes hands
Version = int
OrderRef = TypedDict("OrderRef", {
    "event": NotRequired[EventId],
    "name": NotRequired[DateName],
    "order": OrderId,
    "version": Version,
})
OrderChanged = TypedDict("OrderChanged", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "charged": Money,
    "repaid": Money,
    # To charge. Repay it if it is negative
    "difference": int,
    # What the hold became
    "taken": NotRequired[OrderRef],
    # The new order of `to`
    "passed": NotRequired[OrderRef],
})
Places = TypedDict("Places", {
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
})
OrderAnswer = TypedDict("OrderAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
    "order": OrderId,
    "buyer": Decimal,
    "reference": str,
    # All of a reference that is not UTF-8
    "reference_base64": NotRequired[str],
    "purchased_at": Time,
    "refunded": Places,
    "parts": NotRequired[Parts],
    # The series' order of which it is a part
    "package": NotRequired[OrderId],
    # That order's reference, if it has one
    "package_reference": NotRequired[str],
    "version": NotRequired[Version],
    # What it has passed on
    "passed": NotRequired[Places],
    # Whose tickets it got. It is then no new sale
    "passed_from": NotRequired[OrderRef],
    # Whose exchange made it
    "replaces": NotRequired[OrderRef],
    # The purchase's payload if it is UTF-8
    "payload": NotRequired[str],
    # Its payload has been erased
    "erased": NotRequired[bool],
    "payload_base64": NotRequired[PayloadBase64],
})
Hold = TypedDict("Hold", {
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
    "hold": HoldId,
    "buyer": Decimal,
    "expires_at": Expiry,
})
GetBuyerAnswer = TypedDict("GetBuyerAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    # What counts against the limit per buyer
    "places": int,
    "holds": list[Hold],
    "orders": list[OrderId],
})
SaleState = Literal["open", "not_open", "closed", "paused", "cancelled"]
# Rises with each change of the event's manifest
Revision = int
GetAvailabilityAnswerChannelsItem = TypedDict("GetAvailabilityAnswerChannelsItem", {
    "name": str,
    "sale": SaleState,
    "free": int,
})
GetAvailabilityAnswerDatesItem = TypedDict("GetAvailabilityAnswerDatesItem", {
    "free": int,
    "held": int,
    "sold": int,
    "blocked": int,
    "event": EventId,
    "name": NotRequired[DateName],
    "sale": SaleState,
})
Terms = TypedDict("Terms", {
    # 0 is no limit
    "max_per_buyer": NotRequired[int],
    "hold_ms": NotRequired[int],
    # The cap on extensions, from a hold's creation. Twice `hold_ms` if absent.
    "max_hold_ms": NotRequired[int],
    "opens_at": NotRequired[Time],
    "closes_at": NotRequired[Time],
})
Counts = TypedDict("Counts", {
    "free": int,
    "held": int,
    "sold": int,
    "blocked": int,
})
NamedCountsItem = TypedDict("NamedCountsItem", {
    "free": int,
    "held": int,
    "sold": int,
    "blocked": int,
    "name": str,
})
NamedCounts = list[NamedCountsItem]
GetAvailabilityAnswer = TypedDict("GetAvailabilityAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "sale": SaleState,
    "revision": Revision,
    "channels": list[GetAvailabilityAnswerChannelsItem],
    # A series' live dates, if it has any. Its `total` is their sum.
    "dates": NotRequired[list[GetAvailabilityAnswerDatesItem]],
    "terms": Terms,
    "total": Counts,
    "sections": NamedCounts,
    "tiers": NamedCounts,
    "pools": NamedCounts,
})
Tier = TypedDict("Tier", {
    "name": str,
    "price": Money,
})
ManifestSectionsItemRowsItem = TypedDict("ManifestSectionsItemRowsItem", {
    "label": str,
    "tier": str,
    "seats": list[str],
})
ManifestSectionsItem = TypedDict("ManifestSectionsItem", {
    "name": str,
    # Best first. Each is an unbroken run of seats in physical order, so a row that an aisle or a
    # change of tier divides is listed once for each part.
    "rows": list[ManifestSectionsItemRowsItem],
})
ManifestPoolsItem = TypedDict("ManifestPoolsItem", {
    "name": str,
    "tier": str,
    "capacity": int,
    # It is no total, though it has the name and the size of a section
    "more": NotRequired[bool],
})
SeatRunsRunsItem = TypedDict("SeatRunsRunsItem", {
    "first": int,
    "count": int,
})
# Places in the manifest's order, and so in a seat map's `states`, from 0
SeatRunsRuns = list[SeatRunsRunsItem]
ManifestChannelsItem = TypedDict("ManifestChannelsItem", {
    "name": str,
    "runs": NotRequired[SeatRunsRuns],
    "standing": NotRequired[list[StandingCount]],
    "opens_at": NotRequired[Time],
    "closes_at": NotRequired[Time],
})
Manifest = TypedDict("Manifest", {
    "tiers": list[Tier],
    # Best first. Added seats come last, in further parts with their sections' names.
    "sections": NotRequired[list[ManifestSectionsItem]],
    "pools": NotRequired[list[ManifestPoolsItem]],
    # The currency's, which says how to show a price. 0 for yen
    "decimals": NotRequired[int],
    # The event was stored without its `decimals`, so 2 is a guess. `amend` states them
    "decimals_assumed": NotRequired[bool],
    "terms": NotRequired[Terms],
    "channels": NotRequired[list[ManifestChannelsItem]],
})
GetManifestAnswer = TypedDict("GetManifestAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "revision": Revision,
    "manifest": Manifest,
})
GetSeatMapAnswer = TypedDict("GetSeatMapAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "revision": Revision,
    "cursor": Decimal,
    # One letter a seat, in manifest order. Free, held, sold, blocked.
    "states": str,
    "pools": NamedCounts,
})
# It names no buyer and no hold ID
Change = TypedDict("Change", {
    # Places in the manifest's order, and so in a seat map's `states`, from 0
    "runs": list[SeatRunsRunsItem],
    # The same seats by label, unless there are more than 256
    "seats": NotRequired[list[Seat]],
    "cursor": Decimal,
    "kind": Literal["held", "extended", "released", "expired", "sold", "refunded", "blocked",
        "unblocked", "paused", "resumed", "rewound", "returned", "amended", "erased"],
    # For `amended`. Read the manifest and the map again.
    "revision": NotRequired[Revision],
    "time": Time,
    "standing": NotRequired[Standing],
    # Ties together the changes of one hold
    "hold_number": NotRequired[Decimal],
    # Every live hold's deadline is this much later, after an outage, a move, a freeze or a step of
    # the clocks
    "returned_ms": NotRequired[int],
    # The clocks were set back this far, and every live hold's deadline with them
    "rewound_ms": NotRequired[int],
    "order": NotRequired[OrderId],
    "expires_at": NotRequired[Expiry],
})
ListChangesAnswer = TypedDict("ListChangesAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "changes": list[Change],
    "next": Decimal,
})
GetPublicSeatMapAnswer = TypedDict("GetPublicSeatMapAnswer", {
    "event": EventId,
    "version": str,
    "revision": Revision,
    "time": str,
    # As in a seat map. A dot means the same state as in `after`.
    "states": str,
})
Event = TypedDict("Event", {
    "event": EventId,
    "name": str,
    # Where it is now. It lags a moment behind a move
    "group": int,
    "expected_demand": int,
    "archived": bool,
    "is_series": NotRequired[bool],
    # Of which it is a date
    "series": NotRequired[EventId],
})
ListEventsAnswer = TypedDict("ListEventsAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "events": list[Event],
    "next": NotRequired[EventId],
})
ChannelSummariesItem = TypedDict("ChannelSummariesItem", {
    "name": str,
    "seats": int,
    "standing": list[StandingCount],
    "opens_at": NotRequired[Time],
    "closes_at": NotRequired[Time],
})
ChannelSummaries = list[ChannelSummariesItem]
DryRunAnswer = TypedDict("DryRunAnswer", {
    "name": str,
    "sections": int,
    "seats": int,
    "standing": int,
    "tiers": list[Tier],
    "decimals": NotRequired[int],
    "decimals_assumed": NotRequired[bool],
    "channels": NotRequired[ChannelSummaries],
    "ignored_columns": list[str],
    # Above the header
    "ignored_lines": NotRequired[list[int]],
})
CreatedAnswer = TypedDict("CreatedAnswer", {
    "event": EventId,
    # Of which it is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "name": str,
    # Where it is now. It lags a moment behind a move
    "group": int,
    "expected_demand": int,
    "archived": bool,
    "is_series": NotRequired[bool],
})
# With `none` an event has no such limit, and a channel has the event's
TimeOrNone = Time | Literal["none"]
AmendEventPricesItem = TypedDict("AmendEventPricesItem", {
    "tier": str,
    "price": Money,
})
Amended = TypedDict("Amended", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "revision": Revision,
    "added_seats": int,
    "added_standing": int,
})
AddedAnswerRowsItem = TypedDict("AddedAnswerRowsItem", {
    "section": NotRequired[str],
    "row": NotRequired[str],
    "first": NotRequired[str],
    "last": NotRequired[str],
    "count": NotRequired[int],
    "tier": NotRequired[str],
    "price": NotRequired[Money],
})
AddedAnswerPoolsItem = TypedDict("AddedAnswerPoolsItem", {
    "name": NotRequired[str],
    "before": NotRequired[int],
    "capacity": NotRequired[int],
    "tier": NotRequired[str],
    "price": NotRequired[Money],
})
AddedAnswer = TypedDict("AddedAnswer", {
    "event": NotRequired[EventId],
    "dry_run": bool,
    "added_seats": int,
    "added_standing": int,
    "seats_already_there": NotRequired[int],
    # With another tier, price or channel. They stay as they are.
    "of_which_listed_otherwise": NotRequired[int],
    # With `only_new`. Give it as `confirm`, once you have read the rows.
    "confirmation": NotRequired[Decimal],
    # The first 1,000 runs of new seats
    "rows": list[AddedAnswerRowsItem],
    "pools": list[AddedAnswerPoolsItem],
    "channels": NotRequired[ChannelSummaries],
    "ignored_columns": list[str],
    # Above the header
    "ignored_lines": NotRequired[list[int]],
})
AreasItem = TypedDict("AreasItem", {
    "section": str,
    "row": NotRequired[str],
})
# Whole sections or rows
Areas = list[AreasItem]
CoveredAnswer = TypedDict("CoveredAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    # How many it covers
    "places": NotRequired[int],
    # How many of those are held or sold
    "taken": NotRequired[int],
})
ListBlocksAnswerPoolsItem = TypedDict("ListBlocksAnswerPoolsItem", {
    "pool": str,
    "reason": str,
})
ListBlocksAnswerBlocksItem = TypedDict("ListBlocksAnswerBlocksItem", {
    # Places in the manifest's order, and so in a seat map's `states`, from 0
    "runs": list[SeatRunsRunsItem],
    # The same seats by label, unless there are more than 256
    "seats": NotRequired[list[Seat]],
    "reason": str,
})
ListBlocksAnswer = TypedDict("ListBlocksAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    # All that are blocked, on every page
    "pools": list[ListBlocksAnswerPoolsItem],
    "blocks": list[ListBlocksAnswerBlocksItem],
    "next": NotRequired[Decimal],
})
GetFreezeAnswer = TypedDict("GetFreezeAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "frozen": bool,
})
Entry = TypedDict("Entry", {
    "buyer": Decimal,
    # At the time of the read. Only `offered` comes with places, `total` and `expires_at`
    "state": Literal["waiting", "offered", "expired", "released", "purchased", "left",
        "over_limit"],
    # The buyer joined before the draw
    "in_draw": bool,
    "wanted": Wanted,
    "hold": NotRequired[HoldId],
    "seats": NotRequired[list[Seat]],
    "standing": NotRequired[Standing],
    "total": NotRequired[Money],
    "expires_at": NotRequired[Expiry],
    # From 1, while it waits after the draw. It may be a little too high
    "place_in_line": NotRequired[int],
    # For `purchased`
    "order": NotRequired[OrderId],
})
ExportEntriesAnswer = TypedDict("ExportEntriesAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "entries": list[Entry],
    "next": Decimal,
})
GetSeatAnswer = TypedDict("GetSeatAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "section": str,
    "row": str,
    "seat": str,
    "state": Literal["free", "held", "sold", "blocked"],
    "buyer": NotRequired[Decimal],
    "hold": NotRequired[HoldId],
    # The hold is then the series'
    "in_package": NotRequired[bool],
    "expires_at": NotRequired[Expiry],
    "order": NotRequired[OrderId],
    "reference": NotRequired[str],
})
CancelEventAnswer = TypedDict("CancelEventAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "places": int,
    "amount": Money,
})
# Stands for the orders as the pages of an export have shown them so far
Seen = str
# Its places and total are as sold. Refunds and changes add to `refunded` and `passed`.
Order = TypedDict("Order", {
    "seats": list[Seat],
    "standing": NotRequired[Standing],
    "total": Money,
    "order": OrderId,
    "buyer": Decimal,
    "reference": str,
    # All of a reference that is not UTF-8
    "reference_base64": NotRequired[str],
    "purchased_at": Time,
    "refunded": Places,
    "parts": NotRequired[Parts],
    # The series' order of which it is a part
    "package": NotRequired[OrderId],
    # That order's reference, if it has one
    "package_reference": NotRequired[str],
    "version": NotRequired[Version],
    # What it has passed on
    "passed": NotRequired[Places],
    # Whose tickets it got. It is then no new sale
    "passed_from": NotRequired[OrderRef],
    # Whose exchange made it
    "replaces": NotRequired[OrderRef],
    # The purchase's payload if it is UTF-8
    "payload": NotRequired[str],
    # Its payload has been erased
    "erased": NotRequired[bool],
    "payload_base64": NotRequired[PayloadBase64],
})
ExportOrdersAnswer = TypedDict("ExportOrdersAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "seen": Seen,
    "orders": list[Order],
    "next": NotRequired[OrderId],
})
ListConsumersAnswerConsumersItem = TypedDict("ListConsumersAnswerConsumersItem", {
    "name": str,
    # Those that it has not acknowledged
    "unread_records": int,
    # The time of the oldest of those
    "oldest_unread": NotRequired[Time],
})
ListConsumersAnswer = TypedDict("ListConsumersAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "consumers": list[ListConsumersAnswerConsumersItem],
    # These did not answer, so their records are not counted
    "unread_groups": list[int],
})
# Its `event` and `id` name it for good, and it never changes
FeedRecord = TypedDict("FeedRecord", {
    # Absent for a restore of the cluster, which may have lost whole events
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    "id": Decimal,
    # In the same event, or 0
    "previous": Decimal,
    # A change gives a record for each order that it takes from or makes. `restored` voids the
    # event's records between `previous` and `id`, and has no `time` or `order`.
    "kind": Literal["purchased", "refunded", "exchanged", "taken", "transferred", "received",
        "restored"],
    "time": NotRequired[Time],
    # As it was just afterwards, without its payload
    "order": NotRequired[Order],
})
ReadFeedAnswer = TypedDict("ReadFeedAnswer", {
    "event": NotRequired[EventId],
    # If the event is a date
    "series": NotRequired[EventId],
    # The request's place in the log. It orders all the requests of an event.
    "position": Decimal,
    # The log's time, by which holds expire
    "time": Time,
    "records": list[FeedRecord],
    # These gave no page, so their records come later
    "unread_groups": list[int],
    "receipt": str,
})
GetClusterAnswerGroupsItemHottestItem = TypedDict("GetClusterAnswerGroupsItemHottestItem", {
    "event": str,
    "requests_per_s": int,
    "bytes_per_s": int,
    "pinned": bool,
    "moving_to": NotRequired[int],
    # The length of its waiting list, or of all its dates' lists
    "waiting": NotRequired[int],
})
ReplicaWaitsItem = TypedDict("ReplicaWaitsItem", {
    "from_us": int,
    "to_us": int,
    "calls": int,
})
ReplicaStagesItem = TypedDict("ReplicaStagesItem", {
    "stage": str,
    "sum_us": int,
})
Replica = TypedDict("Replica", {
    "replica": int,
    "address": str,
    "role": Literal["leader", "follower", "candidate", "learner", "down"],
    "ready": NotRequired[bool],
    # What is wrong with its disk, state, key or clocks
    "problem": NotRequired[str],
    "term": NotRequired[int],
    "applied": NotRequired[int],
    # The counters start again when this changes
    "run": NotRequired[str],
    # Requests applied
    "requests": NotRequired[int],
    # Batches of requests answered
    "replies": NotRequired[int],
    # About how many calls the group's clients have shed unsent
    "shed": NotRequired[int],
    # A sentence for each thing that is wrong with it
    "warnings": NotRequired[list[str]],
    "commit": NotRequired[int],
    "synced": NotRequired[int],
    # Places in the group's events
    "sold": NotRequired[int],
    "held": NotRequired[int],
    "free": NotRequired[int],
    # Its Unix time when it gave these counters
    "clock_ms": NotRequired[int],
    # About how long its process has stood still under load. This and the next two need format 6
    "stopped_us": NotRequired[int],
    # The calls that it has answered, by the time from their arrival to their answer
    "waits": NotRequired[list[ReplicaWaitsItem]],
    # Where its batches have waited
    "stages": NotRequired[list[ReplicaStagesItem]],
})
GetClusterAnswerGroupsItem = TypedDict("GetClusterAnswerGroupsItem", {
    "group": int,
    "leader": int | None,
    # This and the load come from the leader. A retired group has only this
    "state": NotRequired[Literal["waiting", "open", "draining", "retiring", "closed", "retired"]],
    "events": NotRequired[int],
    # Events that are moving to other groups
    "leaving": NotRequired[int],
    "requests_per_s": NotRequired[int],
    "bytes_per_s": NotRequired[int],
    # Up to ten events, busiest first
    "hottest": NotRequired[list[GetClusterAnswerGroupsItemHottestItem]],
    # Up to ten events whose holds are frozen
    "frozen": NotRequired[list[str]],
    "replicas": list[Replica],
})
GetClusterAnswer = TypedDict("GetClusterAnswer", {
    "time": Time,
    # Why the gateway has not taken its cluster file as it now stands
    "warning": NotRequired[str],
    "groups": list[GetClusterAnswerGroupsItem],
})
GetHealthAnswer = TypedDict("GetHealthAnswer", {
    "status": Literal["ok"],
})
ReadinessUnreachableItem = TypedDict("ReadinessUnreachableItem", {
    "group": int,
    "reason": str,
})
Readiness = TypedDict("Readiness", {
    "status": Literal["ok", "degraded"],
    # The groups in which no replica that hears a leader has answered for 4 s
    "unreachable": list[ReadinessUnreachableItem],
})

_create_hold = Route(name='create_hold', method='POST', path=['/v1/events/', '/holds'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_hold_package = Route(name='hold_package', method='POST', path=['/v1/events/', '/packages'],
    query=[], body='application/json', parts=[], keyed=True, batched=True)
_get_hold = Route(name='get_hold', method='GET', path=['/v1/events/', '/holds/', ''], query=[],
    body='', parts=[], keyed=False, batched=True)
_extend_hold = Route(name='extend_hold', method='POST', path=['/v1/events/', '/holds/', '/extend'],
    query=[], body='application/json', parts=[], keyed=True, batched=True)
_release_hold = Route(name='release_hold', method='POST', path=['/v1/events/', '/holds/',
    '/release'], query=[], body='application/json', parts=['seats', 'standing'], keyed=True,
    batched=True)
_purchase_hold = Route(name='purchase_hold', method='POST', path=['/v1/events/', '/holds/',
    '/purchase'], query=[], body='application/json', parts=[], keyed=True, batched=True)
_join_waiting_list = Route(name='join_waiting_list', method='POST', path=['/v1/events/',
    '/waiting-list'], query=[], body='application/json', parts=[], keyed=True, batched=True)
_get_waiting_list = Route(name='get_waiting_list', method='GET', path=['/v1/events/',
    '/waiting-list'], query=[], body='', parts=[], keyed=False, batched=True)
_get_entry = Route(name='get_entry', method='GET', path=['/v1/events/', '/waiting-list/', ''],
    query=[], body='', parts=[], keyed=False, batched=True)
_leave_waiting_list = Route(name='leave_waiting_list', method='POST', path=['/v1/events/',
    '/waiting-list/', '/leave'], query=[], body='application/json', parts=[], keyed=True,
    batched=True)
_list_offers = Route(name='list_offers', method='GET', path=['/v1/events/', '/offers'],
    query=['after', 'limit'], body='', parts=[], keyed=False, batched=False)
_refund_order = Route(name='refund_order', method='POST', path=['/v1/events/', '/orders/',
    '/refund'], query=[], body='application/json', parts=['seats', 'standing'], keyed=True,
    batched=True)
_change_order = Route(name='change_order', method='POST', path=['/v1/events/', '/orders/',
    '/change'], query=[], body='application/json', parts=[], keyed=True, batched=True)
_get_order = Route(name='get_order', method='GET', path=['/v1/events/', '/orders/', ''], query=[],
    body='', parts=[], keyed=False, batched=True)
_find_order = Route(name='find_order', method='GET', path=['/v1/events/', '/references/', ''],
    query=[], body='', parts=[], keyed=False, batched=True)
_find_order_by_query = Route(name='find_order_by_query', method='GET', path=['/v1/events/',
    '/references'], query=['reference'], body='', parts=[], keyed=False, batched=True)
_get_buyer = Route(name='get_buyer', method='GET', path=['/v1/events/', '/buyers/', ''], query=[],
    body='', parts=[], keyed=False, batched=True)
_get_availability = Route(name='get_availability', method='GET', path=['/v1/events/', ''], query=[],
    body='', parts=[], keyed=False, batched=True)
_get_manifest = Route(name='get_manifest', method='GET', path=['/v1/events/', '/manifest'],
    query=[], body='', parts=[], keyed=False, batched=False)
_get_seat_map = Route(name='get_seat_map', method='GET', path=['/v1/events/', '/seat-map'],
    query=['channel'], body='', parts=[], keyed=False, batched=False)
_list_changes = Route(name='list_changes', method='GET', path=['/v1/events/', '/changes'],
    query=['after', 'limit'], body='', parts=[], keyed=False, batched=False)
_get_public_seat_map = Route(name='get_public_seat_map', method='GET', path=['/v1/public/',
    '/seat-map'], query=['after'], body='', parts=[], keyed=False, batched=False)
_list_events = Route(name='list_events', method='GET', path=['/v1/events'], query=['after',
    'limit'], body='', parts=[], keyed=False, batched=False)
_create_event = Route(name='create_event', method='POST', path=['/v1/events'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_create_event_dry_run = Route(name='create_event_dry_run', method='POST',
    path=['/v1/events?dry_run=true'], query=[], body='application/json', parts=[], keyed=True,
    batched=True)
_create_series = Route(name='create_series', method='POST', path=['/v1/series'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_import_event = Route(name='import_event', method='POST', path=['/v1/imports'], query=['name',
    'expected_demand', 'group', 'series', 'max_per_buyer', 'hold_ms', 'max_hold_ms', 'opens_at',
    'closes_at', 'default_price', 'decimals', 'encoding', 'ignore', 'prices'], body='text/csv',
    parts=[], keyed=True, batched=False)
_import_event_dry_run = Route(name='import_event_dry_run', method='POST',
    path=['/v1/imports?dry_run=true'], query=['name', 'expected_demand', 'group', 'series',
    'max_per_buyer', 'hold_ms', 'max_hold_ms', 'opens_at', 'closes_at', 'default_price', 'decimals',
    'encoding', 'ignore', 'prices'], body='text/csv', parts=[], keyed=True, batched=False)
_amend_event = Route(name='amend_event', method='POST', path=['/v1/events/', '/amend'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_rename_event = Route(name='rename_event', method='POST', path=['/v1/events/', '/rename'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_add_seats = Route(name='add_seats', method='POST', path=['/v1/events/', '/seats'],
    query=['only_new', 'confirm'], body='application/json', parts=[], keyed=True, batched=True)
_add_seats_dry_run = Route(name='add_seats_dry_run', method='POST', path=['/v1/events/',
    '/seats?dry_run=true'], query=['only_new', 'confirm'], body='application/json', parts=[],
    keyed=True, batched=True)
_import_seats = Route(name='import_seats', method='POST', path=['/v1/events/', '/imports'],
    query=['only_new', 'confirm', 'default_price', 'encoding', 'ignore', 'prices'], body='text/csv',
    parts=[], keyed=True, batched=False)
_import_seats_dry_run = Route(name='import_seats_dry_run', method='POST', path=['/v1/events/',
    '/imports?dry_run=true'], query=['only_new', 'confirm', 'default_price', 'encoding', 'ignore',
    'prices'], body='text/csv', parts=[], keyed=True, batched=False)
_set_aside = Route(name='set_aside', method='POST', path=['/v1/events/', '/channels/', ''],
    query=[], body='application/json', parts=[], keyed=True, batched=True)
_open_channel = Route(name='open_channel', method='POST', path=['/v1/events/', '/channels/',
    '/open'], query=[], body='application/json', parts=['seats', 'areas'], keyed=True, batched=True)
_erase_payload = Route(name='erase_payload', method='POST', path=['/v1/events/', '/orders/',
    '/erase-payload'], query=[], body='application/json', parts=[], keyed=True, batched=True)
_block_seats = Route(name='block_seats', method='POST', path=['/v1/events/', '/block'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_unblock_seats = Route(name='unblock_seats', method='POST', path=['/v1/events/', '/unblock'],
    query=[], body='application/json', parts=[], keyed=True, batched=True)
_list_blocks = Route(name='list_blocks', method='GET', path=['/v1/events/', '/blocks'],
    query=['after'], body='', parts=[], keyed=False, batched=False)
_pause_sale = Route(name='pause_sale', method='POST', path=['/v1/events/', '/pause'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_resume_sale = Route(name='resume_sale', method='POST', path=['/v1/events/', '/resume'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_freeze_holds = Route(name='freeze_holds', method='POST', path=['/v1/events/', '/freeze'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_get_freeze = Route(name='get_freeze', method='GET', path=['/v1/events/', '/freeze'], query=[],
    body='', parts=[], keyed=False, batched=True)
_thaw_holds = Route(name='thaw_holds', method='POST', path=['/v1/events/', '/thaw'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_set_waiting_list = Route(name='set_waiting_list', method='POST', path=['/v1/events/',
    '/set-waiting-list'], query=[], body='application/json', parts=[], keyed=True, batched=True)
_export_entries = Route(name='export_entries', method='GET', path=['/v1/events/', '/entries'],
    query=['after', 'limit'], body='', parts=[], keyed=False, batched=False)
_get_seat = Route(name='get_seat', method='GET', path=['/v1/events/', '/seat'], query=['section',
    'row', 'seat'], body='', parts=[], keyed=False, batched=False)
_cancel_event = Route(name='cancel_event', method='POST', path=['/v1/events/', '/cancel'], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_archive_event = Route(name='archive_event', method='POST', path=['/v1/events/', '/archive'],
    query=[], body='application/json', parts=[], keyed=False, batched=True)
_export_orders = Route(name='export_orders', method='GET', path=['/v1/events/', '/orders'],
    query=['after', 'limit', 'payloads', 'seen'], body='', parts=[], keyed=False, batched=False)
_list_consumers = Route(name='list_consumers', method='GET', path=['/v1/consumers'], query=[],
    body='', parts=[], keyed=False, batched=False)
_add_consumer = Route(name='add_consumer', method='POST', path=['/v1/consumers/', ''], query=[],
    body='application/json', parts=[], keyed=True, batched=True)
_drop_consumer = Route(name='drop_consumer', method='POST', path=['/v1/consumers/', '/drop'],
    query=[], body='application/json', parts=[], keyed=True, batched=True)
_read_feed = Route(name='read_feed', method='GET', path=['/v1/consumers/', '/feed'],
    query=['limit'], body='', parts=[], keyed=False, batched=False)
_acknowledge_feed = Route(name='acknowledge_feed', method='POST', path=['/v1/consumers/',
    '/acknowledge'], query=[], body='application/json', parts=[], keyed=False, batched=True)
_get_cluster = Route(name='get_cluster', method='GET', path=['/v1/cluster'], query=[], body='',
    parts=[], keyed=False, batched=False)
_get_metrics = Route(name='get_metrics', method='GET', path=['/metrics'], query=[], body='',
    parts=[], keyed=False, batched=False)
_get_health = Route(name='get_health', method='GET', path=['/healthz'], query=[], body='', parts=[],
    keyed=False, batched=False)
_get_readiness = Route(name='get_readiness', method='GET', path=['/readyz'], query=['all'], body='',
    parts=[], keyed=False, batched=False)


class Operations:

    @operation
    def create_hold(
        self, event: str, *, buyer: Decimal | int, seats: SeatLabels = ABSENT, best: Best = ABSENT,
        standing: StandingCount = ABSENT, channel: str = ABSENT, replaces: CreateHoldReplaces =
        ABSENT, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key: str | None =
        None, timeout: float | None = None
    ) -> Request[Held]:
        """Hold named seats, the best available, or standing places. Give `seats` or `best`, either
        with `standing` if wanted, or `standing` alone."""
        return Request(_create_hold, [event], {"buyer": buyer, "seats": seats, "best": best,
            "standing": standing, "channel": channel, "replaces": replaces, "payload": payload,
            "payload_base64": payload_base64}, timeout, key)

    @operation
    def hold_package(
        self, event: str, *, buyer: Decimal | int, parts: list[Wish], same_seats: Best = ABSENT,
        payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key: str | None = None,
        timeout: float | None = None
    ) -> Request[Package]:
        """Hold places on several dates of a series, all or none. The path names the series, which
        is also where the hold is extended, released and bought. A refusal that is due to one date
        names it in `part`."""
        return Request(_hold_package, [event], {"buyer": buyer, "parts": parts, "same_seats":
            same_seats, "payload": payload, "payload_base64": payload_base64}, timeout, key)

    @operation
    def get_hold(
        self, event: str, hold: HoldId, *, timeout: float | None = None
    ) -> Request[GetHoldAnswer | Package | Purchased]:
        """Read a hold."""
        return Request(_get_hold, [event, hold], {}, timeout)

    @operation
    def extend_hold(
        self, event: str, hold: HoldId, *, for_ms: int, payload: Payload = ABSENT, payload_base64:
        PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[ExtendHoldAnswer]:
        """Move a live hold's deadline."""
        return Request(_extend_hold, [event, hold], {"for_ms": for_ms, "payload": payload,
            "payload_base64": payload_base64}, timeout, key)

    @operation
    def release_hold(
        self, event: str, hold: HoldId, *, seats: SeatLabels = ABSENT, standing: StandingCount =
        ABSENT, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, all: bool =
        ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Release a hold, whole or in part."""
        return Request(_release_hold, [event, hold], {"seats": seats, "standing": standing,
            "payload": payload, "payload_base64": payload_base64, "all": all}, timeout, key)

    @operation
    def purchase_hold(
        self, event: str, hold: HoldId, *, reference: str = ABSENT, payload: Payload = ABSENT,
        payload_base64: PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[Purchased]:
        """Buy the held places. A second purchase of the hold, under any key, learns the same order,
        and what has been refunded of it. If that is all of it, the answer is `order_refunded`."""
        return Request(_purchase_hold, [event, hold], {"reference": reference, "payload": payload,
            "payload_base64": payload_base64}, timeout, key)

    @operation
    def join_waiting_list(
        self, event: str, *, buyer: Decimal | int, best: Best = ABSENT, standing: StandingCount =
        ABSENT, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key: str | None =
        None, timeout: float | None = None
    ) -> Request[EntryAnswer]:
        """Put a buyer in line for the best seats, or for standing places. Give `best` or
        `standing`. A buyer has one entry. Those who join before the opening are ordered by a draw,
        and later ones by arrival."""
        return Request(_join_waiting_list, [event], {"buyer": buyer, "best": best, "standing":
            standing, "payload": payload, "payload_base64": payload_base64}, timeout, key)

    @operation
    def get_waiting_list(
        self, event: str, *, timeout: float | None = None
    ) -> Request[WaitingListAnswer]:
        """Read the list's length, its cap and its draw."""
        return Request(_get_waiting_list, [event], {}, timeout)

    @operation
    def get_entry(
        self, event: str, buyer: Decimal | int, *, timeout: float | None = None
    ) -> Request[EntryAnswer]:
        """Read a buyer's place in line, or offer."""
        return Request(_get_entry, [event, buyer], {}, timeout)

    @operation
    def leave_waiting_list(
        self, event: str, buyer: Decimal | int, *, payload: Payload = ABSENT, payload_base64:
        PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[EntryAnswer]:
        """Take a buyer out of line, and release any live offer."""
        return Request(_leave_waiting_list, [event, buyer], {"payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def list_offers(
        self, event: str, *, after: Decimal | int = ABSENT, limit: int = ABSENT, timeout: float |
        None = None
    ) -> Request[ListOffersAnswer]:
        """Read the holds that the waiting list has made, oldest first."""
        return Request(_list_offers, [event], {"after": after, "limit": limit}, timeout)

    @operation
    def refund_order(
        self, event: str, order: OrderId, *, seats: SeatLabels = ABSENT, standing: StandingCount =
        ABSENT, channel: str = ABSENT, payload: Payload = ABSENT, payload_base64: PayloadBase64 =
        ABSENT, all: bool = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[RefundOrderAnswer]:
        """Refund an order, whole or in part. A repeat frees nothing more. So `standing.count` is
        the total to have been refunded, earlier refunds included."""
        return Request(_refund_order, [event, order], {"seats": seats, "standing": standing,
            "channel": channel, "payload": payload, "payload_base64": payload_base64, "all": all},
            timeout, key)

    @operation
    def change_order(
        self, event: str, order: OrderId, *, give_up: Tickets = ABSENT, channel: str = ABSENT, hold:
        HoldId = ABSENT, hold_event: str = ABSENT, pass_on: Tickets = ABSENT, to: Decimal | int =
        ABSENT, reference: str = ABSENT, payload: Payload = ABSENT, payload_base64: PayloadBase64 =
        ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[OrderChanged]:
        """Give up places, buy a hold and pass tickets on, all or nothing. The hold and the passed
        tickets each become a new order. The reference and the payload go to the first of those."""
        return Request(_change_order, [event, order], {"give_up": give_up, "channel": channel,
            "hold": hold, "hold_event": hold_event, "pass_on": pass_on, "to": to, "reference":
            reference, "payload": payload, "payload_base64": payload_base64}, timeout, key)

    @operation
    def get_order(
        self, event: str, order: OrderId, *, timeout: float | None = None
    ) -> Request[OrderAnswer]:
        """Read an order."""
        return Request(_get_order, [event, order], {}, timeout)

    @operation
    def find_order(
        self, event: str, reference: str, *, timeout: float | None = None
    ) -> Request[OrderAnswer]:
        """Read an order by your own reference."""
        return Request(_find_order, [event, reference], {}, timeout)

    @operation
    def find_order_by_query(
        self, event: str, *, reference: str, timeout: float | None = None
    ) -> Request[OrderAnswer]:
        """Read an order by any reference, even `.` or `..`, which browsers take out of a path."""
        return Request(_find_order_by_query, [event], {"reference": reference}, timeout)

    @operation
    def get_buyer(
        self, event: str, buyer: Decimal | int, *, timeout: float | None = None
    ) -> Request[GetBuyerAnswer]:
        """Read a buyer's holds and orders."""
        return Request(_get_buyer, [event, buyer], {}, timeout)

    @operation
    def get_availability(
        self, event: str, *, timeout: float | None = None
    ) -> Request[GetAvailabilityAnswer]:
        """Read the state of the sale, and totals by section, tier and pool."""
        return Request(_get_availability, [event], {}, timeout)

    @operation
    def get_manifest(
        self, event: str, *, timeout: float | None = None
    ) -> Request[GetManifestAnswer]:
        """Read the event's seats, prices and terms."""
        return Request(_get_manifest, [event], {}, timeout)

    @operation
    def get_seat_map(
        self, event: str, *, channel: str = ABSENT, timeout: float | None = None
    ) -> Request[GetSeatMapAnswer]:
        """Read the state of every seat."""
        return Request(_get_seat_map, [event], {"channel": channel}, timeout)

    @operation
    def list_changes(
        self, event: str, *, after: Decimal | int = ABSENT, limit: int = ABSENT, timeout: float |
        None = None
    ) -> Request[ListChangesAnswer]:
        """Read changes, oldest first."""
        return Request(_list_changes, [event], {"after": after, "limit": limit}, timeout)

    @operation
    def get_public_seat_map(
        self, event: EventId, *, after: str = ABSENT, timeout: float | None = None
    ) -> Request[GetPublicSeatMapAnswer]:
        """Read the seats' states of a public event, or those that have changed. For the events in a
        gateway's `--public-events`. The answer is always compressed with gzip. It may be half a
        second old, and a shared cache may keep it for a second more."""
        return Request(_get_public_seat_map, [event], {"after": after}, timeout)

    @operation
    def list_events(
        self, *, after: EventId = ABSENT, limit: int = ABSENT, timeout: float | None = None
    ) -> Request[ListEventsAnswer]:
        """List events, oldest first, and then each series with its dates."""
        return Request(_list_events, [], {"after": after, "limit": limit}, timeout)

    @operation
    def create_event(
        self, *, name: str, manifest: Manifest, expected_demand: int = ABSENT, group: int = ABSENT,
        series: str = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[CreatedAnswer]:
        """Create an event. The same name and manifest give the same event, or `placed_otherwise` if
        that has another `group` or `expected_demand` than is given."""
        return Request(_create_event, [], {"name": name, "manifest": manifest, "expected_demand":
            expected_demand, "group": group, "series": series}, timeout, key)

    @operation
    def create_event_dry_run(
        self, *, name: str, manifest: Manifest, expected_demand: int = ABSENT, group: int = ABSENT,
        series: str = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[DryRunAnswer]:
        """Changes nothing, and only checks: Create an event. The same name and manifest give the
        same event, or `placed_otherwise` if that has another `group` or `expected_demand` than is
        given."""
        return Request(_create_event_dry_run, [], {"name": name, "manifest": manifest,
            "expected_demand": expected_demand, "group": group, "series": series}, timeout, key)

    @operation
    def create_series(
        self, *, name: str, terms: Terms = ABSENT, decimals: int = ABSENT, expected_demand: int =
        ABSENT, group: int = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[CreatedAnswer]:
        """Create a series, without dates. A series is an event without places, so the other
        operations take it too. Its `max_per_buyer` counts all its dates together, and its other
        terms are those of packages."""
        return Request(_create_series, [], {"name": name, "terms": terms, "decimals": decimals,
            "expected_demand": expected_demand, "group": group}, timeout, key)

    @operation
    def import_event(
        self, *, csv: str | bytes, name: str, expected_demand: int = ABSENT, group: int = ABSENT,
        series: str = ABSENT, max_per_buyer: int = ABSENT, hold_ms: int = ABSENT, max_hold_ms: int =
        ABSENT, opens_at: Time = ABSENT, closes_at: Time = ABSENT, default_price: Money = ABSENT,
        decimals: int = ABSENT, encoding: str = ABSENT, ignore: str = ABSENT, prices: dict[str,
        Money] = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[CreatedAnswer]:
        """Create an event from a venue's spreadsheet. The file has one line for each seat, or for
        each run of seats. A parameter `price.TIER` sets the price of that tier, in minor units."""
        return Request(_import_event, [], {"csv": csv, "name": name, "expected_demand":
            expected_demand, "group": group, "series": series, "max_per_buyer": max_per_buyer,
            "hold_ms": hold_ms, "max_hold_ms": max_hold_ms, "opens_at": opens_at, "closes_at":
            closes_at, "default_price": default_price, "decimals": decimals, "encoding": encoding,
            "ignore": ignore, "prices": prices}, timeout, key)

    @operation
    def import_event_dry_run(
        self, *, csv: str | bytes, name: str, expected_demand: int = ABSENT, group: int = ABSENT,
        series: str = ABSENT, max_per_buyer: int = ABSENT, hold_ms: int = ABSENT, max_hold_ms: int =
        ABSENT, opens_at: Time = ABSENT, closes_at: Time = ABSENT, default_price: Money = ABSENT,
        decimals: int = ABSENT, encoding: str = ABSENT, ignore: str = ABSENT, prices: dict[str,
        Money] = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[DryRunAnswer]:
        """Changes nothing, and only checks: Create an event from a venue's spreadsheet. The file
        has one line for each seat, or for each run of seats. A parameter `price.TIER` sets the
        price of that tier, in minor units."""
        return Request(_import_event_dry_run, [], {"csv": csv, "name": name, "expected_demand":
            expected_demand, "group": group, "series": series, "max_per_buyer": max_per_buyer,
            "hold_ms": hold_ms, "max_hold_ms": max_hold_ms, "opens_at": opens_at, "closes_at":
            closes_at, "default_price": default_price, "decimals": decimals, "encoding": encoding,
            "ignore": ignore, "prices": prices}, timeout, key)

    @operation
    def amend_event(
        self, event: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT,
        opens_at: TimeOrNone = ABSENT, closes_at: TimeOrNone = ABSENT, hold_ms: int = ABSENT,
        max_hold_ms: int = ABSENT, max_per_buyer: int = ABSENT, expected_demand: int = ABSENT,
        decimals: int = ABSENT, prices: list[AmendEventPricesItem] = ABSENT, key: str | None = None,
        timeout: float | None = None
    ) -> Request[Amended]:
        """Change the terms, prices or expected demand. It changes only what is given. Live holds
        keep their prices and deadlines, but a higher `max_hold_ms` lets them be extended
        further."""
        return Request(_amend_event, [event], {"payload": payload, "payload_base64": payload_base64,
            "opens_at": opens_at, "closes_at": closes_at, "hold_ms": hold_ms, "max_hold_ms":
            max_hold_ms, "max_per_buyer": max_per_buyer, "expected_demand": expected_demand,
            "decimals": decimals, "prices": prices}, timeout, key)

    @operation
    def rename_event(
        self, event: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT,
        name: str, key: str | None = None, timeout: float | None = None
    ) -> Request[CreatedAnswer]:
        """Give the event another name. Its former names go on finding it, and stay taken, until it
        is archived."""
        return Request(_rename_event, [event], {"payload": payload, "payload_base64":
            payload_base64, "name": name}, timeout, key)

    @operation
    def add_seats(
        self, event: str, *, manifest: Manifest, only_new: bool = ABSENT, confirm: Decimal | int =
        ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[Amended]:
        """Add the seats and standing places that a manifest has and the event lacks. The manifest
        is the whole venue: if it lacks a seat or a pool of the event, the answer is `mismatch`, and
        names them. For new places alone, use `only_new` and `confirm`. A pool's capacity is its new
        total. Nothing is removed or changed, and its terms are ignored."""
        return Request(_add_seats, [event], {"manifest": manifest, "only_new": only_new, "confirm":
            confirm}, timeout, key)

    @operation
    def add_seats_dry_run(
        self, event: str, *, manifest: Manifest, only_new: bool = ABSENT, confirm: Decimal | int =
        ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[AddedAnswer]:
        """Changes nothing, and only checks: Add the seats and standing places that a manifest has
        and the event lacks. The manifest is the whole venue: if it lacks a seat or a pool of the
        event, the answer is `mismatch`, and names them. For new places alone, use `only_new` and
        `confirm`. A pool's capacity is its new total. Nothing is removed or changed, and its terms
        are ignored."""
        return Request(_add_seats_dry_run, [event], {"manifest": manifest, "only_new": only_new,
            "confirm": confirm}, timeout, key)

    @operation
    def import_seats(
        self, event: str, *, csv: str | bytes, only_new: bool = ABSENT, confirm: Decimal | int =
        ABSENT, default_price: Money = ABSENT, encoding: str = ABSENT, ignore: str = ABSENT, prices:
        dict[str, Money] = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[Amended]:
        """The same from a spreadsheet. A tier that the event has needs no price. A parameter
        `price.TIER` replaces the file's price of that tier, in minor units."""
        return Request(_import_seats, [event], {"csv": csv, "only_new": only_new, "confirm":
            confirm, "default_price": default_price, "encoding": encoding, "ignore": ignore,
            "prices": prices}, timeout, key)

    @operation
    def import_seats_dry_run(
        self, event: str, *, csv: str | bytes, only_new: bool = ABSENT, confirm: Decimal | int =
        ABSENT, default_price: Money = ABSENT, encoding: str = ABSENT, ignore: str = ABSENT, prices:
        dict[str, Money] = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[AddedAnswer]:
        """Changes nothing, and only checks: The same from a spreadsheet. A tier that the event has
        needs no price. A parameter `price.TIER` replaces the file's price of that tier, in minor
        units."""
        return Request(_import_seats_dry_run, [event], {"csv": csv, "only_new": only_new, "confirm":
            confirm, "default_price": default_price, "encoding": encoding, "ignore": ignore,
            "prices": prices}, timeout, key)

    @operation
    def set_aside(
        self, event: str, channel: str, *, seats: SeatLabels = ABSENT, areas: Areas = ABSENT,
        standing: list[StandingCount] = ABSENT, allow_empty: bool = ABSENT, opens_at: TimeOrNone =
        ABSENT, closes_at: TimeOrNone = ABSENT, payload: Payload = ABSENT, payload_base64:
        PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[CoveredAnswer]:
        """Set places aside for a channel, or change its window. A new name makes a channel. Only a
        hold that names it gets its places. Those that are held or sold stay with their buyers, and
        come back to it. `areas` pass over the seats of other channels, and `seats` do not."""
        return Request(_set_aside, [event, channel], {"seats": seats, "areas": areas, "standing":
            standing, "allow_empty": allow_empty, "opens_at": opens_at, "closes_at": closes_at,
            "payload": payload, "payload_base64": payload_base64}, timeout, key)

    @operation
    def open_channel(
        self, event: str, channel: str, *, seats: SeatLabels = ABSENT, areas: Areas = ABSENT,
        payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, all: bool = ABSENT, key:
        str | None = None, timeout: float | None = None
    ) -> Request[CoveredAnswer]:
        """Give a channel's places to the general sale. Without `seats` and `areas` it gives all of
        them, and the channel ends."""
        return Request(_open_channel, [event, channel], {"seats": seats, "areas": areas, "payload":
            payload, "payload_base64": payload_base64, "all": all}, timeout, key)

    @operation
    def erase_payload(
        self, event: str, order: OrderId, *, payload: Payload = ABSENT, payload_base64:
        PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Delete an order's payload for good, and keep the sale."""
        return Request(_erase_payload, [event, order], {"payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def block_seats(
        self, event: str, *, seats: SeatLabels = ABSENT, areas: Areas = ABSENT, pools: list[str] =
        ABSENT, even_taken: bool = ABSENT, reason: str = ABSENT, payload: Payload = ABSENT,
        payload_base64: PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[CoveredAnswer]:
        """Take places off sale. Of `areas` and `pools` it takes the free places now. The others
        stay with their buyers, and are blocked if they come free."""
        return Request(_block_seats, [event], {"seats": seats, "areas": areas, "pools": pools,
            "even_taken": even_taken, "reason": reason, "payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def unblock_seats(
        self, event: str, *, seats: SeatLabels = ABSENT, areas: Areas = ABSENT, pools: list[str] =
        ABSENT, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key: str | None =
        None, timeout: float | None = None
    ) -> Request[Answer]:
        """Put blocked places back on sale."""
        return Request(_unblock_seats, [event], {"seats": seats, "areas": areas, "pools": pools,
            "payload": payload, "payload_base64": payload_base64}, timeout, key)

    @operation
    def list_blocks(
        self, event: str, *, after: Decimal | int = ABSENT, timeout: float | None = None
    ) -> Request[ListBlocksAnswer]:
        """List blocked seats, with the reasons."""
        return Request(_list_blocks, [event], {"after": after}, timeout)

    @operation
    def pause_sale(
        self, event: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key:
        str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Stop new holds."""
        return Request(_pause_sale, [event], {"payload": payload, "payload_base64": payload_base64},
            timeout, key)

    @operation
    def resume_sale(
        self, event: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key:
        str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Allow new holds again."""
        return Request(_resume_sale, [event], {"payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def freeze_holds(
        self, event: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key:
        str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Stop the event's holds from ageing, as while payments are down. It covers the whole of a
        series. New holds and offers are still made, unless you pause too."""
        return Request(_freeze_holds, [event], {"payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def get_freeze(
        self, event: str, *, timeout: float | None = None
    ) -> Request[GetFreezeAnswer]:
        """See whether the event's holds are frozen."""
        return Request(_get_freeze, [event], {}, timeout)

    @operation
    def thaw_holds(
        self, event: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT, key:
        str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Let holds age again, each with the time that it had left."""
        return Request(_thaw_holds, [event], {"payload": payload, "payload_base64": payload_base64},
            timeout, key)

    @operation
    def set_waiting_list(
        self, event: str, *, max_offers: int = ABSENT, payload: Payload = ABSENT, payload_base64:
        PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[WaitingListAnswer]:
        """Give the event a waiting list, for good, or change its cap on offers."""
        return Request(_set_waiting_list, [event], {"max_offers": max_offers, "payload": payload,
            "payload_base64": payload_base64}, timeout, key)

    @operation
    def export_entries(
        self, event: str, *, after: Decimal | int = ABSENT, limit: int = ABSENT, timeout: float |
        None = None
    ) -> Request[ExportEntriesAnswer]:
        """Export the waiting list, in the order in which buyers first joined."""
        return Request(_export_entries, [event], {"after": after, "limit": limit}, timeout)

    @operation
    def get_seat(
        self, event: str, *, section: str, row: str, seat: str, timeout: float | None = None
    ) -> Request[GetSeatAnswer]:
        """See which hold or order has a seat."""
        return Request(_get_seat, [event], {"section": section, "row": row, "seat": seat}, timeout)

    @operation
    def cancel_event(
        self, event: str, *, event_: EventId, payload: Payload = ABSENT, payload_base64:
        PayloadBase64 = ABSENT, key: str | None = None, timeout: float | None = None
    ) -> Request[CancelEventAnswer]:
        """End the sale for good, release every hold and refund every order. The answer sums up what
        this call refunded. A series is cancelled date by date."""
        return Request(_cancel_event, [event], {"event": event_, "payload": payload,
            "payload_base64": payload_base64}, timeout, key)

    @operation
    def archive_event(
        self, event: str, *, seen: Seen = ABSENT, discard_payloads: bool = ABSENT, force: bool =
        ABSENT, timeout: float | None = None
    ) -> Request[Answer]:
        """Delete the event's seats, orders and stored answers for good. Pause the sale, let its
        holds end, and export the orders first. It is safe to repeat, and needs no key."""
        return Request(_archive_event, [event], {"seen": seen, "discard_payloads": discard_payloads,
            "force": force}, timeout)

    @operation
    def export_orders(
        self, event: str, *, after: OrderId = ABSENT, limit: int = ABSENT, payloads: bool = ABSENT,
        seen: Seen = ABSENT, timeout: float | None = None
    ) -> Request[ExportOrdersAnswer]:
        """Export orders, oldest first."""
        return Request(_export_orders, [event], {"after": after, "limit": limit, "payloads":
            payloads, "seen": seen}, timeout)

    @operation
    def list_consumers(
        self, *, timeout: float | None = None
    ) -> Request[ListConsumersAnswer]:
        """List the consumers of the feed of orders, and how far each is behind."""
        return Request(_list_consumers, [], {}, timeout)

    @operation
    def add_consumer(
        self, consumer: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT,
        key: str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Add a consumer, for which archiving then waits. There can be 32. Adding one again changes
        nothing."""
        return Request(_add_consumer, [consumer], {"payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def drop_consumer(
        self, consumer: str, *, payload: Payload = ABSENT, payload_base64: PayloadBase64 = ABSENT,
        key: str | None = None, timeout: float | None = None
    ) -> Request[Answer]:
        """Forget a consumer, and how far it has read."""
        return Request(_drop_consumer, [consumer], {"payload": payload, "payload_base64":
            payload_base64}, timeout, key)

    @operation
    def read_feed(
        self, consumer: str, *, limit: int = ABSENT, timeout: float | None = None
    ) -> Request[ReadFeedAnswer]:
        """Read records of all events' orders that the consumer has not acknowledged."""
        return Request(_read_feed, [consumer], {"limit": limit}, timeout)

    @operation
    def acknowledge_feed(
        self, consumer: str, *, receipt: str, timeout: float | None = None
    ) -> Request[Answer]:
        """Say that the consumer has stored a page. It is safe to repeat, and needs no key."""
        return Request(_acknowledge_feed, [consumer], {"receipt": receipt}, timeout)

    @operation
    def get_cluster(
        self, *, timeout: float | None = None
    ) -> Request[GetClusterAnswer]:
        """Read each replica's role and counters."""
        return Request(_get_cluster, [], {}, timeout)

    @operation
    def get_metrics(
        self, *, timeout: float | None = None
    ) -> Request[str]:
        """This gateway's counts and waits, for Prometheus."""
        return Request(_get_metrics, [], {}, timeout)

    @operation
    def get_health(
        self, *, timeout: float | None = None
    ) -> Request[GetHealthAnswer]:
        """Check that the gateway itself is alive."""
        return Request(_get_health, [], {}, timeout)

    @operation
    def get_readiness(
        self, *, all: bool = ABSENT, timeout: float | None = None
    ) -> Request[Readiness]:
        """See which groups the gateway cannot reach. If it reaches none, the answer is a 503 with
        the code `unreachable`."""
        return Request(_get_readiness, [], {"all": all}, timeout)
