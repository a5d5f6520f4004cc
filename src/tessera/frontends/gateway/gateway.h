// The HTTP/JSON API. It keeps nothing that it can't read again, so any number may run side by side.
#pragma once

#include "tessera/frontends/gateway/tokens.h"
#include "tessera/host/client/options.h"
#include "tessera/host/http/server.h"
#include "tessera/tickets/api/types.h"

namespace tessera::gateway {

constexpr uint16_t kDefaultPort = 8080;

// Who may see what.
struct Access {
  Tokens tokens;
  std::vector<api::EventId> public_events;
};

struct Options {
  http::ServerOptions server;
  client::Options client;  // With the sale key, and the operator's if there are operator tokens.
  Access access;
  Duration call_timeout = 5s;  // Outlasts the 3 s that a change of leader may take.
};

// Serves until it is destroyed. Throws std::runtime_error with a message for the operator.
std::unique_ptr<http::Server> start(Options options);
// From now on only these count, on open connections and streams too.
void set_tokens(http::Server& server, const Tokens& tokens);
// Has it give this access, and read its certificate again. Throws as `start` does.
void reload(http::Server& server, const Access& access);

}  // namespace tessera::gateway
