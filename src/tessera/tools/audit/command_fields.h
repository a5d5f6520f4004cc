#pragma once

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::audit {

// A log has no manifests to hand, so seats, sections, tiers and pools go by number.
json::Object fields_of(const api::Command& command);

}  // namespace tessera::audit
