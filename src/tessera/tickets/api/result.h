// Everything that the inventory can answer. A result travels as encode(Result), and its log
// position and log time travel beside it. A write's result is stored until its event is archived,
// so those are kept small.
#pragma once

#include <string>
#include <variant>

#include "tessera/base/checksum.h"
#include "tessera/base/codec.h"
#include "tessera/tickets/api/order_feed.h"
#include "tessera/tickets/api/past_prices.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/api/status.h"
#include "tessera/tickets/api/types.h"
#include "tessera/tickets/api/waiting_list.h"

namespace tessera::api {

// A refusal, with Status::kConflict.
struct Conflict {
  static constexpr size_t kFirstFields = 1;
  SeatRuns seats;  // Every named seat that stood in the way.
  Revision revision = 0;
  bool operator==(const Conflict&) const = default;
};

// A refusal of a package, because of this date.
struct PartRefused {
  EventId event = 0;
  Status status = Status::kInvalid;
  Conflict conflict;  // For Status::kConflict.
  bool operator==(const PartRefused&) const = default;
};

struct Held {
  static constexpr size_t kFirstFields = 4;
  HoldId hold;
  Places places;
  Money total = 0;
  uint64_t expires_in_ms = 0;  // Its earliest end is the answer's log time plus this.
  Revision revision = 0;       // The hold keeps its prices and hold times, and so does its order.
  std::vector<Part> parts;     // Of a package, which has no `places` itself.
  bool operator==(const Held&) const = default;
};

struct Extended {
  uint64_t expires_in_ms = 0;  // As in Held.
  bool operator==(const Extended&) const = default;
};

// What this request freed, which is nothing for a repeat.
struct Refunded {
  uint32_t places = 0;
  Money amount = 0;
  bool operator==(const Refunded&) const = default;
};

struct Purchased {
  static constexpr size_t kFirstFields = 2;
  OrderId order = 0;
  Money total = 0;
  Refunded refunded;        // Since the hold was first bought. Never all of it.
  std::vector<Part> parts;  // Of a package.
  bool operator==(const Purchased&) const = default;
};

struct OrderChanged {
  static constexpr size_t kFirstFields = 4;
  Money charged = 0;   // For the hold's places.
  Money repaid = 0;    // For those given up.
  OrderRef taken;      // What the hold became, if there was one.
  OrderId passed = 0;  // The other buyer's new order, or 0.
  // To charge, or if it is negative to repay.
  [[nodiscard]] int64_t difference() const { return static_cast<int64_t>(charged - repaid); }
  bool operator==(const OrderChanged&) const = default;
};

// A refusal, with Status::kOrderRefunded.
struct OrderRefunded {
  OrderId order = 0;
  bool operator==(const OrderRefunded&) const = default;
};

struct Counts {
  uint32_t free = 0;
  uint32_t held = 0;
  uint32_t sold = 0;
  uint32_t blocked = 0;
  bool operator==(const Counts&) const = default;
};

enum class SaleState : uint8_t { kOpen, kNotOpen, kClosed, kPaused, kCancelled };

struct ChannelStock {
  std::string name;
  SaleState sale = SaleState::kOpen;
  uint32_t free = 0;
  bool operator==(const ChannelStock&) const = default;
};

struct DateStock {
  EventId event = 0;
  SaleState sale = SaleState::kOpen;
  Counts total;
  bool operator==(const DateStock&) const = default;
};

// The lists follow the manifest's. Standing places count in `total`, `tiers` and `pools`. All but
// `channels` is the general sale's view, in which a channel's free places are blocked.
struct Availability {
  static constexpr size_t kFirstFields = 5;
  SaleState sale = SaleState::kOpen;
  Counts total;
  std::vector<Counts> sections;
  std::vector<Counts> tiers;
  std::vector<Counts> pools;
  Revision revision = 0;
  std::vector<ChannelStock> channels;  // By name.
  std::vector<DateStock> dates;        // A series' live ones, by ID. Its `total` is their sum.
  bool operator==(const Availability&) const = default;
};

enum class SeatState : uint8_t { kFree, kHeld, kSold, kBlocked };

struct SeatMap {
  static constexpr size_t kFirstFields = 4;
  Cursor cursor = 0;  // ReadChanges after this gives exactly what the map lacks.
  uint32_t seat_count = 0;
  Bytes states;  // Two bits a seat, lowest bits first.
  std::vector<Counts> pools;
  Revision revision = 0;
  bool operator==(const SeatMap&) const = default;
};
// The seat must be below the map's count. Throws std::out_of_range if the map is cut short.
inline SeatState state_of(const SeatMap& map, SeatNumber seat) {
  return static_cast<SeatState>(map.states.at(seat / 4) >> (seat % 4 * 2) & 3);
}

struct PackedManifest {
  static constexpr size_t kFirstFields = 1;
  Bytes bytes;  // For unpack(). It has every amendment.
  PastPrices past_prices;
  bool operator==(const PackedManifest&) const = default;
};

struct HoldInfo {
  static constexpr size_t kFirstFields = 5;
  HoldId hold;
  BuyerId buyer = 0;
  Places places;
  Money total = 0;
  UnixMs deadline = 0;
  Revision revision = 0;
  bool operator==(const HoldInfo&) const = default;
};

// How an order is related to others. That of a plain purchase is empty.
struct Lineage {
  using Growable = void;
  OrderId package = 0;      // The series' order, of which it is a part.
  std::vector<Part> parts;  // Of a package, which has their totals and no places itself.
  OrderRef from;            // The order whose change made it.
  bool received = false;    // Its tickets were passed on from there, so it is no new sale.
  Places passed;            // Those of its places that it has passed on.
  Money passed_total = 0;
  std::string package_reference;  // That of `package`, which lies in the series.
  bool operator==(const Lineage&) const = default;
};

struct Order {
  static constexpr size_t kFirstFields = 9;
  using FlaggedTail = void;
  OrderId id = 0;
  BuyerId buyer = 0;
  std::string reference;
  UnixMs time = 0;
  Places places;  // As sold. Neither this nor the total ever changes, but for a package's.
  Money total = 0;
  Places refunded;
  Money refunded_total = 0;
  Bytes payload;
  Revision revision = 0;
  bool payload_erased = false;
  Lineage lineage;
  bool operator==(const Order&) const = default;
};

// Of the order's tickets. A place that changes hands gets a new order, so its version rises, also
// across a restore.
constexpr uint64_t version_of(OrderId order) { return order; }

// Both lists are newest first, and cut at kMaxItemsPerPage.
struct BuyerInfo {
  uint32_t places = 0;  // What counts against the limit.
  std::vector<HoldInfo> holds;
  std::vector<OrderId> orders;
  bool operator==(const BuyerInfo&) const = default;
};

// Ascending. An empty page is the end.
struct OrderPage {
  static constexpr size_t kFirstFields = 1;
  std::vector<Order> orders;
  uint64_t seen = 0;  // Covers these and the earlier pages. For the next page, and then Archive.
  bool operator==(const OrderPage&) const = default;
};

enum class ChangeKind : uint8_t {
  kHeld,
  kExtended,
  kReleased,
  kExpired,
  kSold,
  kRefunded,
  kBlocked,
  kUnblocked,
  kPaused,
  kResumed,
  kRewound,   // The clocks were set back, and the deadlines of all live holds with them.
  kAmended,   // The manifest has changed. It may have more places, which a map then lacks.
  kErased,    // An order's payload.
  kReturned,  // An outage, a move or a step of the clocks has put those deadlines later.
};

// It names no buyer and no hold ID, so a feed can be shown to anyone. Unused fields are zero.
struct Change {
  ChangeKind kind = ChangeKind::kHeld;
  UnixMs time = 0;
  Places places;             // Those whose state changed.
  uint64_t hold_number = 0;  // Ascends with the event's holds. For kHeld to kSold.
  OrderId order = 0;         // For kSold and kRefunded.
  UnixMs deadline = 0;       // For kHeld and kExtended.
  uint64_t rewound_ms = 0;   // For kRewound and kReturned.
  // Its hold's or order's, or the new one for kAmended. Other changes with places have the one of
  // their time, and the rest the newest.
  Revision revision = 0;
  bool operator==(const Change&) const = default;
};

struct ChangePage {
  std::vector<Change> changes;
  // The last change's cursor, and the others count up to it. With none, the one asked for.
  Cursor next = 0;
  bool operator==(const ChangePage&) const = default;
};

struct BlockedRun {
  SeatRun seats;
  std::string reason;
  bool operator==(const BlockedRun&) const = default;
};

struct BlockedPool {
  uint16_t pool = 0;
  std::string reason;
  bool operator==(const BlockedPool&) const = default;
};

// Ascending. A page without runs is the end.
struct BlockPage {
  static constexpr size_t kFirstFields = 1;
  std::vector<BlockedRun> runs;
  Revision revision = 0;
  std::vector<BlockedPool> pools;  // All of them, on every page.
  bool operator==(const BlockPage&) const = default;
};

struct Amended {
  Revision revision = 0;  // As it was, if nothing changed.
  uint32_t seats = 0;     // Added.
  uint32_t standing = 0;
  bool operator==(const Amended&) const = default;
};

// A refusal, with Status::kMismatch: what the event has, and a manifest of the whole venue lacks.
struct Unlisted {
  static constexpr size_t kMaxRuns = 1000;
  uint32_t seats = 0;
  SeatRuns first_runs;  // Of those seats. Each lies in one row.
  std::vector<uint16_t> pools;
  Revision revision = 0;
  [[nodiscard]] bool any() const { return seats > 0 || !pools.empty(); }
  bool operator==(const Unlisted&) const = default;
};

// How many places a command named, and how many of those stay with their buyers for now.
struct Covered {
  uint32_t places = 0;
  uint32_t taken = 0;
  bool operator==(const Covered&) const = default;
};

struct EventEntry {
  static constexpr size_t kFirstFields = 5;
  EventId event = 0;
  std::string name;
  Checksum manifest;
  uint64_t expected_demand = 0;
  bool retired = false;
  // From FindEvent: an archived event had the name that was asked for. A write that may be a retry
  // must then not go by that name.
  bool name_reused = false;
  std::optional<GroupId> moved_to;  // It lags a moment behind a move.
  [[nodiscard]] GroupId group() const { return moved_to.value_or(group_of(event)); }
  bool operator==(const EventEntry&) const = default;
};

// By ID, so each series is followed by its dates. An empty page is the end.
struct EventPage {
  std::vector<EventEntry> events;
  bool operator==(const EventPage&) const = default;
};

enum class RecordKind : uint8_t {
  kPurchased,
  kRefunded,     // Also by cancelling, and by a change that only gives places up.
  kExchanged,    // It has given up places for a hold. Of a package: a hold has joined it.
  kTaken,        // The new order that an exchange's hold has become.
  kTransferred,  // It has passed tickets on, in a change that was no exchange of its places.
  kReceived,     // The new order of those tickets.
  // The event's records between `previous` and this one are void. If the event is kCatalogue, whole
  // events may be gone.
  kRestored,
};

// Of the feed of orders. Its event and ID name it for good, and it never changes.
struct FeedRecord {
  using Growable = void;
  EventId event = 0;
  RecordId id = 0;
  RecordId previous = 0;  // In the same event, or 0.
  RecordKind kind = RecordKind::kPurchased;
  // A restore has neither of these.
  UnixMs time = 0;
  Order order;  // As it was just afterwards, without its payload.
  bool operator==(const FeedRecord&) const = default;
};

// Each event's records are together, and ascend.
struct FeedPage {
  FeedReceipt receipt;
  std::vector<FeedRecord> records;
  std::vector<GroupId> unread_groups;  // They gave no page, so their records come later.
  bool operator==(const FeedPage&) const = default;
};

// The records that a consumer has yet to acknowledge.
struct Lag {
  uint64_t records = 0;
  UnixMs oldest = 0;  // 0 if none has a time.

  void add(const Lag& more) {
    records += more.records;
    if (oldest == 0 || (more.oldest != 0 && more.oldest < oldest)) oldest = more.oldest;
  }
  bool operator==(const Lag&) const = default;
};

struct ConsumerList {
  std::vector<Consumer> consumers;
  std::vector<GroupId> groups;         // Those that may have events.
  std::vector<Lag> lags;               // One for each consumer, but none from ListConsumers.
  std::vector<GroupId> unread_groups;  // They did not answer, so the lags leave them out.
  bool operator==(const ConsumerList&) const = default;
};

// A refusal, with Status::kFeedUnread.
struct FeedUnread {
  std::string consumer;
  bool operator==(const FeedUnread&) const = default;
};

// A refusal, with Status::kSoldOut. The bare status comes instead if nothing may return.
struct SoldOut {
  uint32_t may_return = 0;  // So many of the places that were asked for are only held.
  bool operator==(const SoldOut&) const = default;
};

struct FreezeInfo {
  bool frozen = false;
  bool operator==(const FreezeInfo&) const = default;
};

// Who has a seat. Fields that don't apply are zero.
struct SeatInfo {
  SeatNumber seat = 0;
  SeatState state = SeatState::kFree;  // As the general sale's map shows it.
  BuyerId buyer = 0;
  // While it is held.
  HoldId hold;
  bool in_package = false;  // The hold is then the series'.
  UnixMs deadline = 0;
  // While it is sold.
  OrderId order = 0;
  std::string reference;
  Revision revision = 0;  // The newest.
  bool operator==(const SeatInfo&) const = default;
};

// The four after the first follow the fate of the entry's offer.
enum class EntryState : uint8_t {
  kWaiting,
  kOffered,
  kExpired,
  kReleased,
  kPurchased,
  kLeft,
  kOverLimit,  // When its turn came, the places would have taken its buyer past a limit.
};

struct ListEntry {
  BuyerId buyer = 0;
  Wanted wanted;
  EntryState state = EntryState::kWaiting;
  bool in_draw = false;  // It joined before the draw.
  // From 1, while it waits. It is 0 until the draw, and may then be a little too high.
  uint32_t position = 0;
  std::optional<HoldInfo> hold;  // For kOffered.
  OrderId order = 0;             // For kPurchased.
  Revision revision = 0;         // The newest, which has the labels of `wanted`.
  bool operator==(const ListEntry&) const = default;
};

// An empty page is the end.
struct EntryPage {
  std::vector<ListEntry> entries;
  uint32_t next = 0;  // For ExportList::after.
  bool operator==(const EntryPage&) const = default;
};

struct ListInfo {
  uint32_t entries = 0;  // Buyers who have ever joined.
  uint32_t waiting = 0;
  uint64_t offers = 0;  // Ever made.
  uint32_t live_offers = 0;
  uint32_t max_offers = 0;  // 0: no cap.
  uint64_t cursor = 0;      // The last offer's, or 0.
  DrawBytes commitment{};
  std::optional<DrawBytes> secret;  // From the draw on.
  bool operator==(const ListInfo&) const = default;
};

// A hold that the list has made, as it is at the time of the read.
struct Offer {
  uint64_t hold_number = 0;  // As in Change. It is the offer's cursor.
  HoldId hold;
  BuyerId buyer = 0;
  Wanted wanted;
  bool in_draw = false;
  EntryState state = EntryState::kOffered;  // Or kExpired, kReleased or kPurchased.
  // As in HoldInfo, but zero unless it is kOffered.
  Places places;
  Money total = 0;
  UnixMs deadline = 0;
  Revision revision = 0;  // The hold's, also once it has ended.
  bool operator==(const Offer&) const = default;
};

// Oldest first.
struct OfferPage {
  std::vector<Offer> offers;
  uint64_t next = 0;  // The last offer's cursor. With none, the one asked for.
  bool operator==(const OfferPage&) const = default;
};

// The order is the encoding, so new ones go last.
using Result = std::variant<Status, Conflict, Held, Extended, Purchased, Refunded, Availability,
                            SeatMap, PackedManifest, HoldInfo, Order, BuyerInfo, OrderPage,
                            ChangePage, BlockPage, EventEntry, EventPage, OrderRefunded, Amended,
                            Covered, Elsewhere, Located, Placement, GroupInfo, StepTaken, Unlisted,
                            PartRefused, OrderChanged, FeedPage, ConsumerList, FeedUnread, SoldOut,
                            FreezeInfo, SeatInfo, ListEntry, EntryPage, ListInfo, OfferPage>;

// The oldest revision whose manifest has all the labels and prices for it.
Revision revision_of(const Result& result);

inline Status status_of(const Result& result) {
  if (const auto* status = std::get_if<Status>(&result)) return *status;
  if (std::holds_alternative<SoldOut>(result)) return Status::kSoldOut;
  if (std::holds_alternative<OrderRefunded>(result)) return Status::kOrderRefunded;
  if (const auto* refused = std::get_if<PartRefused>(&result)) return refused->status;
  if (std::holds_alternative<FeedUnread>(result)) return Status::kFeedUnread;
  if (std::holds_alternative<Unlisted>(result)) return Status::kMismatch;
  return std::holds_alternative<Conflict>(result) ? Status::kConflict : Status::kOk;
}

}  // namespace tessera::api

// These are large, so only result.cpp compiles them.
extern template tessera::Bytes tessera::encode(const tessera::api::Result&);
extern template std::optional<tessera::api::Result> tessera::decode(tessera::ByteView);
