#pragma once

#include "tessera/tickets/api/load.h"
#include "tessera/tickets/json/build.h"

namespace tessera::json {

// A group's state, rates and busiest events, as `tessera status` and the gateway show them.
void write_load(Object& out, const api::GroupLoad& load);

}  // namespace tessera::json
