// Many calls in one request. Each goes to the handler as if it had come alone.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

constexpr size_t kMaxBatchBytes = 1 * kMiB;
constexpr size_t kMaxBatchLines = 1000;

void serve_batch(const SharedCall& call);

}  // namespace tessera::gateway
