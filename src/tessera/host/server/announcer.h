#pragma once

#include <thread>

#include "tessera/host/net/socket.h"
#include "tessera/host/server/whereabouts.h"

namespace tessera::server {

// While it lives, it tells the peers at every heartbeat that this replica is reading a log of its
// own. Peers that have just started wait for that log, so it falls silent while the start is stuck.
class Announcer {
 public:
  // With neither work nor disk traffic for this long, the start is stuck.
  static constexpr Duration kStuckAfter = 1500ms;

  // It only sends on `socket`, which its owner may use meanwhile.
  Announcer(const Options& options, Whereabouts& whereabouts, const net::Socket& socket);

 private:
  std::jthread thread_;
};

}  // namespace tessera::server
