// The HTTP/JSON API. It keeps nothing that it can't read again, so any number may run side by side.
#pragma once

#include "tessera/frontends/gateway/tokens.h"
#include "tessera/host/client/options.h"
#include "tessera/host/http/server.h"

namespace tessera::gateway {

constexpr uint16_t kDefaultPort = 8080;

struct Options {
  http::ServerOptions server;
  client::Options client;  // With the sale key, and the operator's if there are operator tokens.
  Tokens tokens;
  Duration call_timeout = 5s;  // Outlasts the 3 s that a change of leader may take.
};

// Serves until it is destroyed. Throws std::runtime_error with a message for the operator.
std::unique_ptr<http::Server> start(Options options);

}  // namespace tessera::gateway
