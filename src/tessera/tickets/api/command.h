// Everything that can be asked of the inventory. docs/inventory.md has the rules. A command
// travels as encode(Command), and its event is the request's scope. "Gives" names the result on
// success; a refusal is a Status or a Conflict.
#pragma once

#include <variant>

#include "tessera/base/codec.h"
#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/manifest.h"
#include "tessera/tickets/api/order_feed.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/api/waiting_list.h"

namespace tessera::api {

// ---- The sale ----

// Gives Held.
struct HoldSeats {
  static constexpr size_t kFirstFields = 3;
  BuyerId buyer = 0;
  SeatRuns seats;
  Standing standing;
  std::string channel;  // All its places come from there. Empty: the general sale.
  // For an exchange: this order's places don't count against the buyer's limits meanwhile.
  OrderRef replaces;
};

// Gives Held.
struct HoldBest {
  static constexpr size_t kFirstFields = 6;
  BuyerId buyer = 0;
  uint16_t count = 0;
  std::optional<uint16_t> section;
  std::optional<uint16_t> tier;
  bool allow_split = false;
  Standing standing;
  std::string channel;
  OrderRef replaces;
};

// Gives Held.
struct HoldStanding {
  static constexpr size_t kFirstFields = 2;
  BuyerId buyer = 0;
  Standing standing;
  std::string channel;
  OrderRef replaces;
};

// What a package is to hold in one date, by that date's own numbers.
struct Wish {
  using Growable = void;
  EventId event = 0;
  SeatRuns seats;
  std::optional<Best> best;  // In place of `seats`.
  Standing standing;
  std::string channel;
};

// To a series: one hold, with one deadline, over several of its dates. Extend, Release, Purchase
// and Refund then go to the series too. Gives Held, or PartRefused.
struct HoldPackage {
  BuyerId buyer = 0;
  std::vector<Wish> parts;
  // The best seats that are free on all of those dates. The parts then ask for no seats.
  std::optional<Best> same_seats;
};

// Asks for a deadline `for_ms` after the request's log time. Gives Extended.
struct Extend {
  HoldId hold;
  uint64_t for_ms = 0;
};

// Gives Status::kOk.
struct Release {
  HoldId hold;
  std::optional<Places> part;  // Absent: all of it.
};

// The request's payload is kept with the order. Gives Purchased.
struct Purchase {
  HoldId hold;
  std::string reference;  // Unique in the event. May be empty, for none.
};

// Gives Refunded.
struct Refund {
  static constexpr size_t kFirstFields = 2;
  OrderId order = 0;
  // Absent: all of it. Its standing count is the total to have been refunded, earlier refunds
  // included, so that a repeat frees nothing more.
  std::optional<Places> part;
  std::string channel;  // The seats that it frees join this one.
};

// Does any of three things at once. The request's payload and the reference go to the order that
// the hold becomes, or without a hold to that of the passed tickets. As in Refund, a standing count
// is the total that the order will have refunded, or passed on. Gives OrderChanged.
struct ChangeOrder {
  static constexpr size_t kFirstFields = 8;
  OrderId order = 0;
  Places give_up;              // These are refunded.
  std::optional<HoldId> hold;  // Of the order's buyer. It is bought.
  EventId hold_event = 0;      // If that is another date of the series.
  Places pass;                 // These go to the buyer `to`, who may be the same.
  std::optional<BuyerId> to;
  std::string reference;
  std::string channel;  // As in Refund.
};

// ---- Reads ----

// Gives Availability.
struct ReadAvailability {};
// Gives SeatMap.
struct ReadSeatMap {
  static constexpr size_t kFirstFields = 0;
  std::string channel;  // Only what a hold in this channel could get is shown as free.
};
// Gives PackedManifest.
struct ReadManifest {
  static constexpr size_t kFirstFields = 0;
  std::optional<Revision> known;  // If it is still the newest, the result has no bytes.
  bool needs_origins = false;     // So it is invalid before kOriginFormat.
  // An archived date answers too, if its series had held a package by then, and is still live.
  bool even_archived = false;
};

// Gives HoldInfo while the hold is live, or Held for a package, and Purchased once it is an order.
struct ReadHold {
  HoldId hold;
};

// Gives Order, with its payload.
struct ReadOrder {
  OrderId order = 0;
};

// Gives Order, with its payload.
struct FindOrder {
  std::string reference;
};

// Gives BuyerInfo.
struct ReadBuyer {
  BuyerId buyer = 0;
};

// Gives ChangePage.
struct ReadChanges {
  Cursor after = 0;
  uint32_t limit = kMaxItemsPerPage;
};

// Gives FreezeInfo.
struct ReadFreeze {};

// ---- Operators only ----

// Between the two, no hold of the event ages. In a series they cover all of it, whichever of its
// events they are sent to. Each gives Status::kOk.
struct FreezeHolds {};
struct ThawHolds {};

// Gives SeatInfo.
struct ReadSeat {
  SeatNumber seat = 0;
};

// The second step of creation, sent to the ID that ReserveEvent gave. Gives Status::kOk.
struct CreateEvent {
  Bytes packed_manifest;  // From pack(). A series has only terms and decimals.
};

// Gives Status::kOk, or Covered if it has areas or pools or even_taken.
struct Block {
  static constexpr size_t kFirstFields = 2;
  SeatRuns seats;
  std::string reason;
  // Of these it takes the free places now, and the others when they come free.
  std::vector<Area> areas;
  std::vector<uint16_t> pools;
  bool even_taken = false;  // The same for `seats`, which must otherwise be free.
};
// Gives Status::kOk, as do the next two.
struct Unblock {
  static constexpr size_t kFirstFields = 1;
  SeatRuns seats;
  // Whatever is blocked in these.
  std::vector<Area> areas;
  std::vector<uint16_t> pools;
};
struct Pause {};
struct Resume {};
// For good, and in one step: releases the event's holds, with any package that has a part there,
// refunds all its orders, and refuses new holds. A series is cancelled date by date. Gives
// Refunded.
struct CancelEvent {};
// Deletes the event, once nothing more can be sold and the operator has seen every order as it is
// now. Gives Status::kOk.
struct Archive {
  static constexpr size_t kFirstFields = 0;
  OrderId last_order = 0;         // Stands in for `seen` in commands that were logged without one.
  bool force = false;             // Even while it sells, and without `seen` even if it has orders.
  std::optional<uint64_t> seen;   // From the export's last page. Not needed if there are no orders.
  bool discard_payloads = false;  // The export need not have had them.
  // The catalogue lists the event, so it is archived even if it was never created. Only for
  // archive_event to set, since the ID can never be used afterwards.
  bool listed = false;
  // They must have acknowledged all its records, even with `force`. A client's archive_event takes
  // them from the catalogue. Absent: those that have acknowledged any.
  std::optional<std::vector<Consumer>> consumers;
};

// Gives OrderPage.
struct ExportOrders {
  static constexpr size_t kFirstFields = 3;
  OrderId after = 0;
  uint32_t limit = kMaxOrdersPerPage;
  bool with_payloads = false;
  uint64_t seen = 0;  // The previous page's.
};

// Gives BlockPage.
struct ReadBlocks {
  SeatNumber from = 0;
};

struct TierPrice {
  uint16_t tier = 0;
  Money price = 0;
};

// Changes what it names, as in Terms, for holds from now on. Gives Amended.
struct Amend {
  static constexpr size_t kFirstFields = 6;
  std::optional<uint32_t> max_per_buyer;
  std::optional<uint64_t> hold_ms;
  std::optional<uint64_t> max_hold_ms;
  std::optional<UnixMs> opens_at;
  std::optional<UnixMs> closes_at;
  std::vector<TierPrice> prices;
  // Only for an event that was created with Manifest::decimals_assumed. No price changes by it.
  std::optional<uint8_t> decimals;
};

inline Terms amended(const Terms& old, const Amend& amend) {
  return {amend.max_per_buyer.value_or(old.max_per_buyer), amend.hold_ms.value_or(old.hold_ms),
          amend.max_hold_ms.value_or(old.max_hold_ms), amend.opens_at.value_or(old.opens_at),
          amend.closes_at.value_or(old.closes_at)};
}

// What the manifest of an addition lists. Nothing can tell a new label from one that a spreadsheet
// has spoilt, and which would sell its seat twice. But a spoilt label is missing from the venue.
enum class Listing : uint8_t {
  kUnstated,    // From a program of 0.2.0 or before. It counts as the whole venue.
  kWholeVenue,  // Every seat and pool that the event has, and the new ones.
  kOnlyNew,     // None of the event's seats. A person must have read it, and confirms that.
};

// Adds the places that the event lacks; see docs/inventory.md. Gives Amended.
struct AddSeats {
  static constexpr size_t kFirstFields = 1;
  Bytes packed_manifest;
  Listing listing = Listing::kWholeVenue;
  uint64_t confirmation = 0;  // For kOnlyNew: from a dry run, or from confirmation_of().
  Origin origin;
};

// Puts places in a channel, and makes it if it is new. Those that are held or sold come back to it.
// Gives Covered.
struct SetAside {
  static constexpr size_t kFirstFields = 6;
  std::string channel;
  SeatRuns seats;                  // Also from other channels.
  std::vector<Area> areas;         // Only their seats that are in no channel.
  std::vector<Share> standing;     // The channel's new total in each of these pools.
  std::optional<UnixMs> opens_at;  // As in Channel.
  std::optional<UnixMs> closes_at;
  bool allow_empty = false;  // Makes a new one even without places, for refunds to fill.
};

// Gives the channel's seats among these to the general sale. With none named it gives all its
// places, and ends the channel. Gives Covered.
struct OpenChannel {
  std::string channel;
  SeatRuns seats;
  std::vector<Area> areas;
};

// Gives Status::kOk.
struct ErasePayload {
  OrderId order = 0;
};

// ---- The catalogue: scope kCatalogue. Its writes are for operators only. ----

// The first step of creation. Gives EventEntry.
struct ReserveEvent {
  static constexpr size_t kFirstFields = 5;
  std::string name;
  Checksum manifest;             // From manifest_checksum(). Entries of format 1 have only this.
  uint64_t expected_demand = 0;  // In any unit that all events share. 0: no forecast.
  std::optional<GroupId> group;
  GroupId group_count = 1;
  Digest digest;  // From manifest_digest().
  Origin origin;
  // The sender has just found `group` open, so no other caller's AvoidGroups refuses it. It is no
  // part of the request's content.
  bool found_open = false;
  bool is_series = false;
  EventId series = 0;  // Of which it is to be a date. It then goes where that is.
};
// The first log format that takes ReserveEvent::found_open.
constexpr uint8_t kFoundOpenFormat = 5;

// Follows Archive, and gives the event's demand back to its group. Gives Status::kOk.
struct RetireEvent {
  EventId event = 0;
};

// The first log format that takes AmendEntry::stamp.
constexpr uint8_t kStampedRenameFormat = 5;

// An event's former names go on finding it, until it is retired. Gives EventEntry.
struct AmendEntry {
  static constexpr size_t kFirstFields = 3;
  EventId event = 0;
  std::optional<std::string> name;
  std::optional<uint64_t> expected_demand;
  // From the event's own log. Under a free-form key, the result is stored with it.
  std::optional<Stamp> stamp;
};

// Gives EventEntry.
struct FindEvent {
  std::string name;
};

// Gives EventPage.
struct ListEvents {
  static constexpr size_t kFirstFields = 2;
  EventId after = 0;
  uint32_t limit = kMaxItemsPerPage;
  bool needs_origins = false;  // So it is invalid before kOriginFormat.
};

// The order is the encoding, so new ones go last.
using Command =
    std::variant<HoldSeats, HoldBest, HoldStanding, Extend, Release, Purchase, Refund,
                 ReadAvailability, ReadSeatMap, ReadManifest, ReadHold, ReadOrder, FindOrder,
                 ReadBuyer, ReadChanges, CreateEvent, Block, Unblock, Pause, Resume, Archive,
                 ExportOrders, ReadBlocks, ReserveEvent, RetireEvent, FindEvent, ListEvents, Amend,
                 AddSeats, SetAside, OpenChannel, ErasePayload, AmendEntry, MoveEvent, PinEvent,
                 ReadPlacement, Locate, ReadGroup, SetGroupState, KeepForBackup, AvoidGroups,
                 MoveStep, RenewForBackup, ClaimGroup, NoteGroups, WriteOffGroup, HoldPackage,
                 ChangeOrder, CancelEvent, AddConsumer, DropConsumer, ListConsumers, ReadFeed,
                 Acknowledge, ReadLags, JoinList, LeaveList, ReadListEntry, ReadList, ReadOffers,
                 SetList, ExportList, FreezeHolds, ThawHolds, ReadFreeze, ReadSeat>;

template <class T, class... Set>
concept OneOf = (std::same_as<T, Set> || ...);

template <class T>
concept ReadCommand =
    OneOf<T, ReadAvailability, ReadSeatMap, ReadManifest, ReadHold, ReadOrder, FindOrder, ReadBuyer,
          ReadChanges, ExportOrders, ReadBlocks, FindEvent, ListEvents, ReadPlacement, Locate,
          ReadGroup, ListConsumers, ReadFeed, ReadLags, ReadListEntry, ReadList, ReadOffers,
          ExportList, ReadFreeze, ReadSeat>;
// Those of waiting_list.h.
template <class T>
concept ListCommand =
    OneOf<T, JoinList, LeaveList, ReadListEntry, ReadList, ReadOffers, SetList, ExportList>;
template <class T>
concept FeedCommand =
    OneOf<T, AddConsumer, DropConsumer, ListConsumers, ReadFeed, Acknowledge, ReadLags>;
template <class T>
concept GroupCommand = OneOf<T, Locate, ReadGroup, SetGroupState, KeepForBackup, AvoidGroups,
                             MoveStep, RenewForBackup, ClaimGroup, NoteGroups, WriteOffGroup>;
// Those of placement.h. The inventory knows nothing of them.
template <class T>
concept PlacementCommand = GroupCommand<T> || OneOf<T, MoveEvent, PinEvent, ReadPlacement>;
template <class T>
concept OperatorCommand =
    (PlacementCommand<T> && !std::same_as<T, Locate>) || FeedCommand<T> ||
    OneOf<T, CancelEvent, CreateEvent, Block, Unblock, Pause, Resume, Archive, ExportOrders,
          ReadBlocks, ReserveEvent, RetireEvent, Amend, AddSeats, SetAside, OpenChannel,
          ErasePayload, AmendEntry, SetList, ExportList, FreezeHolds, ThawHolds, ReadSeat>;
template <class T>
concept CatalogueCommand = OneOf<T, ReserveEvent, RetireEvent, AmendEntry, FindEvent, ListEvents,
                                 AddConsumer, DropConsumer, ListConsumers>;

template <class T>
constexpr RequestKind kKindOf = ReadCommand<T>                    ? RequestKind::kRead
                                : OneOf<T, Purchase, ChangeOrder> ? RequestKind::kKeptPayload
                                                                  : RequestKind::kWrite;

// The kind that the request must have.
inline RequestKind kind_of(const Command& command) {
  return std::visit([]<class T>(const T&) { return kKindOf<T>; }, command);
}
// Whether it goes first under overload.
inline bool is_urgent(const Command& command) {
  // A move relieves an overload.
  if (const auto* move = std::get_if<MoveStep>(&command)) return !move->can_wait;
  return std::holds_alternative<Purchase>(command) ||
         std::holds_alternative<ChangeOrder>(command) ||
         std::holds_alternative<MoveEvent>(command) || std::holds_alternative<Locate>(command);
}
inline bool is_operator_only(const Command& command) {
  return std::visit([]<class T>(const T&) { return OperatorCommand<T>; }, command);
}
// Of an encoded command: its index in Command. Past the last if it is empty.
inline uint8_t tag_of(ByteView command) {
  return command.empty() ? UINT8_MAX : command[0] % codec::kExtendedTag;
}
// By the tag alone, so it is quick.
inline bool is_operators_tag(uint8_t tag) {
  static constexpr auto kTable = []<class... T>(std::type_identity<std::variant<T...>>) {
    return std::array{OperatorCommand<T>...};
  }(std::type_identity<Command>());
  return tag < kTable.size() && kTable[tag];
}
inline bool is_for_catalogue(const Command& command) {
  return std::visit([]<class T>(const T&) { return CatalogueCommand<T>; }, command);
}

// Such as "hold_best".
std::string_view name_of(const Command& command);

}  // namespace tessera::api

// These are large, so only command.cpp compiles them.
extern template tessera::Bytes tessera::encode(const tessera::api::Command&);
extern template std::optional<tessera::api::Command> tessera::decode(tessera::ByteView);
