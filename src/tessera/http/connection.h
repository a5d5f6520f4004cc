// One peer's connection: reads a request, hands it over, writes the answer, and repeats.
#pragma once

#include <unordered_set>

#include "tessera/http/server.h"
#include "tessera/http/transport.h"

namespace tessera::http {

class Drainable {
 public:
  virtual ~Drainable() = default;
  // Closes now, or after the answer to the request in hand.
  virtual void drain() = 0;
};

// What the connections of one thread share. It outlives them.
struct Site {
  Loop& loop;
  Limits limits;
  std::function<void()> on_closed;
  Handler* handler = nullptr;
  std::unordered_set<Drainable*> connections;
};

// If `surplus`, the connection is only told that there are too many.
void serve_connection(Site& site, std::unique_ptr<Transport> transport, bool surplus);

}  // namespace tessera::http
