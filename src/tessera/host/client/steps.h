// The operations that write to both the catalogue and an event's own group.
#pragma once

#include "tessera/host/client/embedded_client.h"

namespace tessera::client::steps {

// The reservation must have this client's count of the groups.
void create(EmbeddedClient& client, PackedEvent packed, Callback done);
// The first step of that, under this ID.
void reserve(EmbeddedClient& client, const PackedEvent& event, std::optional<RequestId> id,
             Callback done);
void amend(EmbeddedClient& client, Amendment amendment, Callback done);
void archive(EmbeddedClient& client, api::EventId event, api::Archive archive, Duration timeout,
             Callback done);

}  // namespace tessera::client::steps
