// The store's tables about results. See docs/state.md.
#pragma once

#include "tessera/base/codec.h"
#include "tessera/tickets/results/period.h"
#include "tessera/tickets/state/error.h"
#include "tessera/tickets/state/key.h"

namespace tessera::results {

// Global: the running digest.
constexpr state::Table kDigest = 128;
// Client -> Gaps. It exists for every client with a page, and is rewritten only when it changes.
constexpr state::Table kClients = 129;
// Client, ~first counter -> page. Inverted, so that a forward seek finds the page with a counter.
constexpr state::Table kPages = 130;
// Free-form key -> a page of one. See compat/results/key_rows.h.
constexpr state::Table kKeyRows = 131;
// Position, fingerprint (of any one of them) -> the fingerprints of one checkpoint's newcomers to
// kClients or kKeyRows.
constexpr state::Table kNewcomers = 132;
// Global: event -> nothing, for each event with newcomers or bundles.
constexpr state::Table kEvents = 133;
// Bundle -> how many keys it has. An event's bundles count from 0.
constexpr state::Table kBundleSizes = 135;
// Bundle, part -> some of its keys' fingerprints, of five bytes each.
constexpr state::Table kBundleLists = 136;
// Bundle, page -> a list of keys, and a page of their outcomes. A key's hash tells the page.
constexpr state::Table kBundlePages = 137;
// Global: a count of checkpoints -> a roll.
constexpr state::Table kRolls = 140;
// Register -> its Header. An event's registers count from 0.
constexpr state::Table kRegisters = state::kFirstLocalTable;
// Register, part -> blocks of its filter.
constexpr state::Table kRegisterFilters = kRegisters + 1;
// Register, page -> entries of its index, of eight bytes each.
constexpr state::Table kRegisterPages = kRegisters + 2;

inline state::Key key_of(state::Table table, const Caller& caller) {
  return state::Key::of_event(caller.event, table).add(caller.client.high).add(caller.client.low);
}

template <class T>
T decode_saved(ByteView bytes) {
  auto value = decode<T>(bytes);
  if (!value) throw state::Damaged("a record about results is malformed");
  return std::move(*value);
}

}  // namespace tessera::results
