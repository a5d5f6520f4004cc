// What the inventory keeps in the store.
#pragma once

#include "tessera/base/codec.h"
#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/series.h"
#include "tessera/tickets/inventory/holds.h"
#include "tessera/tickets/state/store.h"

namespace tessera::inventory {

// Covers every table below. What earlier formats wrote is read as it is.
constexpr uint8_t kFormatVersion = kLogFormat;

enum Tables : state::Table {
  // Global.
  kFormatTable = 0,       // -> the log's format, up to kFormatVersion
  kEventsTable = 1,       // event ID -> its Presence
  kCatalogueTable = 2,    // event ID -> its entry in the catalogue
  kGroupTable = 7,        // -> the log time, and what restores have left
  kPlacingTable = 10,     // -> the groups where the catalogue places nothing
  kAmendmentsTable = 11,  // event ID, name or demand -> the highest position that has set it
  kConsumersTable = 12,   // -> the consumers of the feed of orders
  // Under each event.
  kManifestTable = 3,    // -> the packed manifest
  kImageTable = 4,       // -> the journal's index and the event's state, at some cursor
  kJournalTable = 5,     // the cursor at a page's end -> the page
  kPayloadTable = 6,     // order ID -> the purchase's payload, unless it is empty
  kLeapsTable = 8,       // -> its Numbering's leaps, if any; its revisions'; its edits at each
  kAdditionsTable = 9,   // their count so far -> an api::Addition
  kListTable = 10,       // the count of records at a page's end -> that page of its WaitingList
  kBookmarksTable = 11,  // -> its Bookmarks, if any
  kLabelsTable = 15,  // in a series: an archived date's number -> its last answer to ReadManifest
};

static_assert(kPayloadTable == state::kBulkTable);

// A dormant event is on its way to or from another group. Time stands still for it.
// A date that is coming has a part of its copy in the store.
enum class Presence : uint8_t { kLive, kArchived, kDormant, kComing };

inline state::Key payload_key(api::EventId event, OrderNumber order) {
  return state::Key::of_event(event, kPayloadTable).add(order);
}

inline state::Key labels_key(api::EventId date) {
  return state::Key::of_event(api::tenant_of(date), kLabelsTable).add(uint64_t{api::date_of(date)});
}

// For what was read from the store.
inline void expect_intact(bool condition, const char* what) {
  if (!condition) throw state::Damaged(std::string("the inventory cannot read ") + what);
}

template <class T>
T read_stored(Reader& reader, const char* what) {
  T value{};
  expect_intact(reader.get(value), what);
  return value;
}

inline Bytes get_stored(const state::View& view, const state::Key& key, const char* what) {
  std::optional<Bytes> value = view.get(key);
  expect_intact(value.has_value(), what);
  return std::move(value).value_or(Bytes{});
}

}  // namespace tessera::inventory
