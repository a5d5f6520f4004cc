// HTTP messages as handlers see them, free of the HTTP library's types.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"
#include "tessera/host/http/room.h"

namespace tessera::http {

// A body or an answer up to this size needs no room, so a sale's requests never compete for any.
constexpr size_t kSmallBytes = 4 * kKiB;
// The most that one read from a socket brings.
constexpr size_t kBodyReadBytes = 48 * kKiB;
// Reserved after a body of known length, so that a parser which reads ahead needs no copy.
constexpr size_t kBodyPadding = 64;

// The views last until the request is answered.
struct Request {
  std::string_view method;  // A HEAD arrives as a GET, and the answer's body is dropped.
  std::string_view target;  // Without the scheme and the host, if it had them.
  std::string_view authorization;
  std::optional<std::string_view> idempotency_key;
  std::optional<std::string_view> last_event_id;
  bool first_try = false;          // "Tessera-First-Try: true"
  bool shares_connection = false;  // With other requests, as a stream of HTTP/2 does.
  std::string body;
  Instant arrived;  // When its first bytes were read.
  Claim body_claim;

  // Whether an earlier try may have taken effect.
  [[nodiscard]] bool may_be_retry() const {
    return method != "GET" && idempotency_key && !first_try;
  }
  // For a body of this size, and for the reads that bring it.
  [[nodiscard]] bool make_room(size_t bytes) {
    return bytes <= kSmallBytes || body_claim.grow_to(bytes + std::min(bytes, kBodyReadBytes));
  }
  // While the body is empty.
  void reserve_body(size_t bytes);
  // It keeps its room.
  void free_body();
  void drop_body() {
    free_body();
    body_claim.set(0);
  }
};

struct Header {
  std::string_view name;  // A literal.
  std::string value;
};

struct Response {
  unsigned status = 200;
  std::string_view content_type;  // A literal.
  std::string body;
  absl::InlinedVector<Header, 3> headers;
  SharedText shared_rest;           // Follows `body`. Whoever made it has counted its memory.
  std::string_view outcome = "ok";  // A literal, for Handler::count.

  [[nodiscard]] size_t size() const {
    return body.size() + (shared_rest ? shared_rest->size() : 0);
  }
};

// Moves a large body into the room, where any number of answers can share it. False if it is full.
[[nodiscard]] inline bool put_in(Room* room, Response& response) {
  if (response.body.size() <= kSmallBytes || response.shared_rest) return true;
  Claim claim(room);
  if (!claim.grow_to(response.body.size())) return false;
  response.shared_rest = share(std::exchange(response.body, {}), std::move(claim));
  return true;
}

// Why the server turned a request away. Only kNoRoom can come after a handler has seen it whole.
enum class Fault {
  kMalformed,
  kLengthRequired,
  kHeadTooLarge,
  kBodyTooLarge,
  kTooSlow,
  kTooManyConnections,
  kNoRoom,  // For its body, or for its answer.
};

}  // namespace tessera::http
