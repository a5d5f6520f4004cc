// One peer's connection: reads a request, hands it over, writes the answer, and repeats.
#pragma once

#include <unordered_map>

#include "tessera/host/http/event_loop.h"
#include "tessera/host/http/places.h"
#include "tessera/host/http/server.h"
#include "tessera/host/http/stream.h"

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
  EventLoop& loop;
  Limits limits;
  Places& places;
  const Tls* tls = nullptr;
  Room& split_hellos;
  // These run once a connection has closed, and once its handler has let go of it too.
  std::function<void()> on_closed;
  std::function<void()> on_gone;
  Handler* handler = nullptr;
  std::unordered_map<Places::Ticket, std::shared_ptr<Closable>> open;
  // Most requests are read, and most answers written, in one go. Only what is left over is copied
  // to its connection, so these stay in the cache.
  std::string input;
  std::string output;
};

void serve_connection(Site& site, os::Descriptor socket, Places::Ticket ticket);

}  // namespace tessera::http
