// A call that has waited, for its thread or for its group, has left the cache. So a loop over such
// calls loads the memory of later ones, and their misses overlap. Nothing here changes a call.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

// For each of the next `kCallsAhead`, before a call is served. The next one is 1 ahead.
constexpr size_t kCallsAhead = 3;
void look_ahead_to_serve(const SharedCall& call, size_t ahead);

// Before each errand's reply is delivered.
void look_ahead_to_answer(const Errands& errands, size_t current);

}  // namespace tessera::gateway
