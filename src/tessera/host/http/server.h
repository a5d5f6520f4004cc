// A server for HTTP/1.1 and HTTP/2, with TLS, and with a bound on everything a peer can use up.
// libevent runs its loops, Boost.Beast parses HTTP/1.1, and nghttp2 speaks HTTP/2.
#pragma once

#include "tessera/base/bytes.h"
#include "tessera/host/http/handler.h"
#include "tessera/host/http/stream.h"

namespace tessera::http {

constexpr size_t kMaxHeadBytes = 8 * kKiB;
// A large body earns this much more time than `request_timeout`.
constexpr size_t kBodyBytesPerExtraSecond = 256 * kKiB;

// The most that a connection takes outside the rooms.
constexpr size_t kConnectionBytes = 32 * kKiB;
constexpr size_t kTlsConnectionBytes = 128 * kKiB;
// What HTTP/2 adds to those.
constexpr size_t kSessionBytes = 192 * kKiB;
// Requests that one HTTP/2 connection may have open.
constexpr size_t kMaxStreams = 1000;
// The room for TLS hellos that come in several records, while the rest is awaited.
constexpr size_t kSplitHellosBytes = 64 * kMiB;

struct Limits {
  // Those that are known: see Places. Fewer if descriptors or memory are short.
  size_t max_connections = 10'000;
  // For a request from its first byte to its last, for a TLS handshake, and for a write.
  Duration request_timeout = 10s;
  Duration idle_timeout = 75s;  // Longer than the 60 s that load balancers usually keep.
};

struct ServerOptions {
  std::string address = "127.0.0.1";
  uint16_t port = 0;  // 0: any free port.
  size_t threads = 1;
  std::string certificate_file;  // PEM. With `key_file`, turns TLS on.
  std::string key_file;
  bool allow_plain_http = false;  // Otherwise only loopback may go without TLS.
  Limits limits;
};

using HandlerFactory = std::function<std::unique_ptr<Handler>(Loop&)>;

class Server {
 public:
  // Listens and starts its threads. Throws std::runtime_error with a message for the operator.
  // What `make_handler` owns outlives the handlers, and any work that they leave on a loop.
  Server(const ServerOptions& options, const HandlerFactory& make_handler);
  // Stops accepting, ends streams, and waits for the requests in hand to be answered.
  ~Server();

  // Each thread runs `change`.
  void update(const std::function<void(Handler&)>& change);
  // Reads the certificate and its key again, for new connections. Then each thread runs `update`.
  // Throws as the constructor does, and then changes nothing.
  void reload(const std::function<void(Handler&)>& update);

  [[nodiscard]] uint16_t port() const;
  [[nodiscard]] std::string url() const;
  [[nodiscard]] size_t max_connections() const;
  // Of the certificate that new connections get. For the thread that calls `reload`.
  [[nodiscard]] std::optional<Validity> validity() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::http
