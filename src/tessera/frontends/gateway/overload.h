// Whom a gateway turns away when it is short of processor time. http::Backlog says when that is.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

// Null if the request is to be served.
const http::Response* refusal_if_overdue(const Route& route, const http::Request& head);

}  // namespace tessera::gateway
