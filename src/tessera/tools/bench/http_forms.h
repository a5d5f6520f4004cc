// The HTTP API from a caller's side, for the requests that a workload makes. It is written from
// openapi.yaml, and shares no form with the gateway, so that the check covers those too.
#pragma once

#include "tessera/host/client/request.h"
#include "tessera/host/http/client.h"
#include "tessera/tickets/api/seat_index.h"

namespace tessera::bench {

// A write must have its ID, which becomes its Idempotency-Key: a counted one, or one that the
// gateway hashes as it does a random one.
http::Client::Call write_request(const client::Request& request, const api::SeatIndex& venue,
                                 bool counted_key);

// For events that are all of one venue, and never amended.
class AnswerReader {
 public:
  explicit AnswerReader(const api::SeatIndex& venue) : venue_(venue) {}

  // Sets the reply's cause, outcome, stamp and result as the library would have, if the request had
  // an ID of the caller's. Throws std::exception if the answer is not one that the API allows.
  void read(api::EventId event, bool first_try, unsigned status, std::string_view body,
            client::Reply& reply);

 private:
  class Reading;
  struct KnownTime {
    std::string text;
    UnixMs time = 0;
  };

  const api::SeatIndex& venue_;
  // The answers of one entry have the same.
  KnownTime time_;
  KnownTime expiry_;
};

}  // namespace tessera::bench
