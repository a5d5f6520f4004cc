#pragma once

#include <absl/container/btree_set.h>

#include "tessera/tickets/inventory/events.h"

namespace tessera::inventory {

// What belongs to no event: the time, and what keeps a restored group from giving out a number that
// was lost with the rest of its history. Inventory has the contracts.
struct GroupRecord {
  using Growable = void;
  std::optional<UnixMs> time;         // Of the last entry.
  std::optional<UnixMs> restored_at;  // Until the numbers have leapt.
  api::EventId newest_restored = 0;   // An event up to this may have been created, and lost.
  uint64_t leapt_serial = 0;
  bool spare = false;  // It has had no write since its restore.
  UnixMs leapt_at = 0;
  uint64_t index_lead = 0;

  void note_restore(Events& events, UnixMs now, api::EventId newest);
  void follow_clock(Index index);
  // `newest` is the catalogue's.
  void begin_selling(Events& events, api::EventId newest,
                     const absl::btree_set<api::EventId>& in_transit, uint8_t format);
  void leap(Events& events, api::EventId newest, UnixMs now,
            const absl::btree_set<api::EventId>& except = {});
  void note_created(Event& event, uint8_t format, UnixMs now) const;
  // Until its numbers have leapt past the other copy's, a spare finds that one's cursors ahead.
  [[nodiscard]] bool has_lost(const Event& event, api::Cursor cursor) const;
};

}  // namespace tessera::inventory
