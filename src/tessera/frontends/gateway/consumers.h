// The feed of orders, and its consumers.
#pragma once

#include "tessera/frontends/gateway/call.h"

namespace tessera::gateway {

void serve_consumers(const SharedCall& call);
void serve_add_consumer(const SharedCall& call);
void serve_drop_consumer(const SharedCall& call);
void serve_order_feed(const SharedCall& call);
void serve_acknowledge(const SharedCall& call);

}  // namespace tessera::gateway
