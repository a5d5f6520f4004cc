#pragma once

#include <map>

#include "tessera/host/client/embedded_client.h"

namespace tessera::server {

// A restored cluster takes over as a whole. So the leader of a group that has had its first write
// sends one to every other group, whose holds would otherwise stand still until its own.
class Takeover {
 public:
  // Call it now and then, with the groups of the cluster file. `client` must be closed before this
  // is destroyed.
  void poll(client::EmbeddedClient& client, GroupId own, const std::vector<config::Group>& groups,
            Instant now);

 private:
  std::map<GroupId, Instant> due_;  // kNever while a call is open, and once it is answered.
};

}  // namespace tessera::server
