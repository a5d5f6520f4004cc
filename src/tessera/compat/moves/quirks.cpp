#include "tessera/compat/moves/quirks.h"

#include "tessera/tickets/tenants/tenants.h"

namespace tessera::quirk {

void note_gap(tenants::Tenants& tenants, uint64_t ms) {
  for (const auto& [event, known] : tenants.records()) {
    if (known.stay != tenants::Stay::kFrozen) continue;
    tenants::Residence moved = known;
    moved.skipped_ms += ms;
    tenants.of(event).settle(std::move(moved));
  }
}

}  // namespace tessera::quirk
