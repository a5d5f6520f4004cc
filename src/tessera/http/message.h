// HTTP messages as handlers see them, free of the HTTP library's types.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

namespace tessera::http {

// The views last until the request is answered.
struct Request {
  std::string_view method;  // A HEAD arrives as a GET, and the answer's body is dropped.
  std::string_view target;
  std::string_view authorization;
  std::string_view content_type;
  std::optional<std::string_view> idempotency_key;
  std::optional<std::string_view> last_event_id;
  std::string body;
};

struct Header {
  std::string_view name;  // A literal.
  std::string value;
};

struct Response {
  unsigned status = 200;
  std::string_view content_type;  // A literal.
  std::string body;
  absl::InlinedVector<Header, 2> headers;
};

// Why the server turned a request away before any handler saw it whole.
enum class Fault { kMalformed, kHeadTooLarge, kBodyTooLarge, kTooSlow, kTooManyConnections };

}  // namespace tessera::http
