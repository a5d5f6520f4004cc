// Which calls a gateway that is short of processor time serves first, and what it tells the rest.
#pragma once

#include "tessera/frontends/gateway/call.h"
#include "tessera/frontends/gateway/triage.h"

namespace tessera::gateway {

ThreadClocks real_clocks();
// Without one, the call is served as soon as it has been read.
std::optional<Urgency> urgency_of(const Route& route);
// Such a call is refused at once while its thread is pressed.
bool is_new_viewer(const Route& route, const http::Request& head);
const http::Response& no_time_for(const http::Request& head);

}  // namespace tessera::gateway
