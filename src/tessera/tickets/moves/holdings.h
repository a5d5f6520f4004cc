#pragma once

#include "tessera/tickets/inventory/inventory.h"
#include "tessera/tickets/moves/meter.h"
#include "tessera/tickets/moves/residences.h"
#include "tessera/tickets/moves/standstills.h"
#include "tessera/tickets/results/results.h"

namespace tessera::moves {

// All that a group has of its events.
struct Holdings {
  state::Store& store;
  inventory::Inventory& inventory;
  results::Results& results;
  Residences residences;
  Meter meter;
  Standstills standstills{store};

  // A step ends the event's freeze. Its holds have the time left that they had when that began.
  // Before format 4, they gained only `skipped_ms`.
  void wake(api::EventId event, Stamp frozen_at, Stamp now, uint64_t skipped_ms = 0) {
    if (residences.format() < 4 || TESSERA_PLANTED("freeze_ages_holds")) [[unlikely]]
      return inventory.wake(event, frozen_at.time, now.time, frozen_at.time + skipped_ms);
    inventory.wake(event, frozen_at.time, now.time);
    standstills.add({event, frozen_at, now});
  }

  // Unless it is `archived`, only its residence is left. Its payloads leave the disk too, since
  // this group will not hear if they are erased.
  void drop(api::EventId event, bool archived = false) {
    inventory.drop(event, archived);
    results.forget_event(event);
  }
};

}  // namespace tessera::moves
