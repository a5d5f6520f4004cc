// Retries of additions that a program of 0.2.0 or before sent first.
#pragma once

#include "tessera/host/client/embedded_client.h"

namespace tessera::client {

// Such a program stated no listing, so today's retry of its addition gets `id_reused`. This wraps
// the callback so that the addition is then sent as it was. The ID is used, so that adds nothing.
Callback with_older_addition(EmbeddedClient& client, const Request& request, Callback done);

}  // namespace tessera::client
