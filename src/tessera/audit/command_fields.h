#pragma once

#include "tessera/api/command.h"
#include "tessera/json/fields.h"

namespace tessera::audit {

// A log has no manifests to hand, so seats, sections, tiers and pools go by number.
json::Object fields_of(const api::Command& command);

}  // namespace tessera::audit
