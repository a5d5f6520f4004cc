#pragma once

#include "tessera/host/server/server.h"

namespace tessera::server {

// The first step of a start. Throws storage::Refusal, having changed nothing, if the
// data directory does not fit. Then it makes the files durable: they may be a fresh copy.
void settle_files(const Options& options);

}  // namespace tessera::server
