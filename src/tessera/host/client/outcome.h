// The rules that tell done, not done and unknown apart.
#pragma once

#include "tessera/host/client/request.h"
#include "tessera/replication/channel/call.h"

namespace tessera::client {

// `fresh` says that this client made the ID up for this call, so that no earlier try can have won.
// `harmless` says that no copy of the call can have changed its event before an archive.
Reply judge(const channel::Completion& completion, RequestId id, bool fresh, bool harmless);

// For a request that this client will not send.
Reply rejection(api::Status status, std::string detail);

}  // namespace tessera::client
