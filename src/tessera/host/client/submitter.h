#pragma once

#include "tessera/host/client/request.h"

namespace tessera::client {

// All that an operation of several calls needs of its client, so that the simulator can run it too.
struct Submitter {
  std::function<RequestId(Request, Callback)> submit;
};

}  // namespace tessera::client
