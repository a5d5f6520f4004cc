#pragma once

#include "tessera/base/hooks.h"
#include "tessera/compat/moves/quirks.h"
#include "tessera/tickets/moves/losses.h"
#include "tessera/tickets/moves/meter.h"
#include "tessera/tickets/moves/standing.h"
#include "tessera/tickets/moves/standstills.h"
#include "tessera/tickets/tenants/group.h"

namespace tessera::moves {

using tenants::Round;

// What the steps of moves work on: a group's tenants, and its own state beside them.
struct Holdings {
  state::Store& store;
  tenants::Group& group;
  tenants::Tenants& tenants = group.tenants();
  inventory::Catalogue& catalogue = group.catalogue();
  Standing standing{store, group.id()};
  Meter meter;
  Standstills standstills{store};
  Losses losses{store};

  [[nodiscard]] uint8_t format() const { return tenants.format(); }
  [[nodiscard]] bool has(quirk::Quirk old) const {
    return old.in(format()) || (TESSERA_PLANTED("record_runs_backwards") &&
                                old.last_format == quirk::kRecordRunsBackwards.last_format);
  }

  // As in Tenant.
  void settle(api::EventId event, Residence next) const {
    tenants.of(event).settle(std::move(next));
  }

  // The step at `stamp` ends a freeze. Holds have the time left that they had when that began.
  void resume(api::EventId event, const Residence& next, Stamp frozen_at, Stamp stamp) {
    const Stamp now = next.shown(stamp, format());
    const bool ages = has(quirk::kFreezeAgesHolds) || TESSERA_PLANTED("freeze_ages_holds");
    tenants.of(event).resume(
        next, {frozen_at.time, now.time, ages ? frozen_at.time + next.skipped_ms : now.time});
    if (!ages) standstills.add({event, frozen_at, now});
  }
};

}  // namespace tessera::moves
