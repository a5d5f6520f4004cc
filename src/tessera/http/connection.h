// One peer's connection: reads a request, hands it over, writes the answer, and repeats.
#pragma once

#include <unordered_map>

#include "tessera/http/places.h"
#include "tessera/http/server.h"
#include "tessera/http/transport.h"

namespace tessera::http {

class Closable {
 public:
  virtual ~Closable() = default;
  virtual void close() = 0;
  // Closes in good order: now, or after the answer to the request in hand.
  virtual void drain() = 0;
};

// What the connections of one thread share. It outlives them.
struct Site {
  Loop& loop;
  Limits limits;
  Places& places;
  std::function<void()> on_closed;
  Handler* handler = nullptr;
  std::unordered_map<Places::Ticket, Closable*> connections;
};

void serve_connection(Site& site, std::unique_ptr<Transport> transport, Places::Ticket ticket);

}  // namespace tessera::http
