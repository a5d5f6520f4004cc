// An HTTP client for one thread, with a pool of connections to each of its servers.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "tessera/host/http/message.h"

namespace tessera::http {

struct ClientOptions {
  std::vector<std::string> urls;  // The servers, as http://HOST[:PORT] or https://HOST[:PORT].
  std::string trusted_file;       // Certificates, in PEM. Empty: the system's.
  size_t max_connections = 1;     // To each server. Further requests wait their turn.
  std::vector<std::string> kept_headers;
  std::string authorization;  // For every request.
  bool http2 = false;
};

// The views last for the callback.
struct Answer {
  enum class End : uint8_t { kAnswered, kFailed, kTimedOut, kAbandoned };

  End end = End::kAnswered;
  bool sent = true;  // Whether any of the request has left.
  unsigned status = 0;
  std::string_view body;                 // Or for kFailed, what went wrong.
  std::span<const std::string> headers;  // As in `kept_headers`. Empty if absent.
};

class Client {
 public:
  struct Call {
    std::string_view method = "GET";  // A literal, as is `content_type`.
    std::string target;
    absl::InlinedVector<Header, 2> headers;
    std::string_view content_type;
    std::string body;
    Instant deadline = kNever;
    uint32_t owner = 0;
    // If it is set, it sees the body of a 200 as that arrives, and returns how much it has used.
    absl::AnyInvocable<size_t(std::string_view)> progress;
    // Runs once, within `turn` or `abandon`, unless the client ends first. It may send.
    absl::AnyInvocable<void(const Answer&)> done;
  };

  // Throws std::runtime_error for a URL that is malformed, or whose host has no address.
  explicit Client(const ClientOptions& options);
  ~Client();

  // Opens connections ahead of their use, and waits for them. Throws std::runtime_error.
  void connect(size_t server, size_t count, Instant deadline);
  // The call leaves in the next turn.
  void send(size_t server, Call call);
  // Hangs up on that owner's calls.
  void abandon(uint32_t owner);
  // Sleeps until there is something to do, or until `until`, and does it.
  void turn(Instant until);

  [[nodiscard]] size_t open_calls(size_t server) const;
  // A connection to it has lately failed to open.
  [[nodiscard]] bool is_down(size_t server) const;
  // The calls that have found all of their server's connections in use.
  [[nodiscard]] uint64_t calls_held_up() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tessera::http
