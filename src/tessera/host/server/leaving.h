#pragma once

#include "tessera/host/server/host.h"
#include "tessera/host/server/link.h"

namespace tessera::server {

// For a dismissed replica whose last life has ended. Deletes its files, and then only tells
// operators so, until it is told to stop.
void leave(const Host& host, Link& link);

}  // namespace tessera::server
