#pragma once

#include "tessera/tickets/inventory/inventory.h"
#include "tessera/tickets/moves/meter.h"
#include "tessera/tickets/moves/residences.h"
#include "tessera/tickets/results/results.h"

namespace tessera::moves {

// All that a group has of its events.
struct Holdings {
  state::Store& store;
  inventory::Inventory& inventory;
  results::Results& results;
  Residences residences;
  Meter meter;

  // Unless it is `archived`, only its residence is left. Its payloads leave the disk too, since
  // this group will not hear if they are erased.
  void drop(api::EventId event, bool archived = false) {
    inventory.drop(event, archived);
    results.forget_event(event);
  }
};

}  // namespace tessera::moves
