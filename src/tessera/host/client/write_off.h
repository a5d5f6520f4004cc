// Giving up a group that the cluster has heard of, but never from: one that was added and never
// started, or that an earlier release's restore left out.
#pragma once

#include "tessera/host/client/client.h"

namespace tessera::client {

// Has group 0 answer for `absent` from now on. It needs the operator's key, and every other group.
// Throws std::runtime_error if the group has run, or may have a live event. With `accept_loss` such
// events are archived instead. Returns how many were.
size_t write_off(Client& client, const config::Cluster& file, GroupId absent, bool accept_loss);

}  // namespace tessera::client
