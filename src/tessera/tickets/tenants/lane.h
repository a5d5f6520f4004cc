#pragma once

#include <absl/container/btree_set.h>

#include <queue>

#include "tessera/tickets/api/result.h"
#include "tessera/tickets/inventory/lookahead.h"
#include "tessera/tickets/results/recorder.h"
#include "tessera/tickets/tenants/foresight.h"
#include "tessera/tickets/tenants/residence.h"

namespace tessera::tenants {

// All that a tenant changes outside itself. Tenants of one lane belong to one thread, and tenants
// of different lanes would have nothing in common. A group has one lane.
struct Lane {
  using Alarm = std::pair<UnixMs, api::EventId>;

  Lane(state::Store& own_store, GroupId own_group, ByteView secret)
      : group(own_group),
        store(own_store),
        recorder(store, encode(api::Result{api::Status::kIdReused}), secret),
        cipher(secret) {}

  GroupId group;
  uint8_t format = 0;          // As Tenants::format.
  uint64_t first_epoch = 0;    // Of an event that was created here, and has no record.
  state::Store& store;         // The open batch.
  results::Recorder recorder;  // Unsaved outcomes, their running digest, and the budgets.
  inventory::HoldCipher cipher;
  inventory::Lookahead lookahead{cipher};
  // Any threads may use it, so lanes could also share one.
  std::shared_ptr<inventory::Layouts> layouts = std::make_shared<inventory::Layouts>();
  Bytes answer;  // Kept for its memory.

  // When waiting lists may next have something to do. None of their events is dormant.
  absl::btree_set<Alarm> rounds;
  // Work that events have left for later. Each list may still name some that have gone since.
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms;  // The order of expiry.
  std::vector<api::EventId> unsaved;  // They have a page to flush at the next checkpoint.
  std::vector<api::EventId> unswept;  // After that, they may have memory to give back.

  // Tenants keep these up to date.
  size_t events = 0;                         // Those that have seats here.
  absl::btree_set<api::EventId> in_transit;  // The tenants that are leaving or arriving.
  std::vector<std::pair<api::EventId, const Residence&>> records;  // Each is kept for good.

  Foresight foresight;
};

}  // namespace tessera::tenants
