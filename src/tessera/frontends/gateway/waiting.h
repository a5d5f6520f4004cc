// Which calls may wait for a group. Each asks here before anything is sent for it.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

// Empty if too many calls wait for that event or its group already.
std::optional<WaitingRoom::Place> place_to_wait_for(api::EventId event, const Call& call);
// What a request gets in place of that group's reply.
client::Reply no_place_to_wait();
// Keeps such a place in the call, instead of its earlier one. Without one, it answers the call.
bool may_wait_for(api::EventId event, Call& call);

}  // namespace tessera::gateway
