// The record of what clients sent and got. The checker needs every call to an event, its creation
// included, and every try of a request ID.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/replication/wire/request.h"
#include "tessera/tools/check/spool.h"

namespace tessera::check {

enum class Fate : uint8_t {
  kAnswered,
  kUnknown,  // Shed, timed out or abandoned. A write needs an answered call with the same ID.
  kNotSent,  // Called not done, and not by the log. No earlier try may have taken effect.
};

// One try of one request. The views need only last for Recorder::record.
struct Call {
  uint64_t event = 0;  // The request's scope.
  bool write = false;
  RequestId id;      // Of a write.
  ByteView command;  // An encoded api::Command.
  Checksum payload;  // checksum_of(payload), or zero for an empty payload.
  Instant sent;      // No later than the real send.
  Instant ended;     // No earlier than the answer's arrival.
  Fate fate = Fate::kAnswered;
  Stamp stamp;                // Of an answered call.
  ByteView result;            // Of an answered call: an encoded api::Result.
  bool from_operator = true;  // Whether the client had the operator's key.
};

// Packs one thread's calls, in any order, into about 60 bytes each. It allocates by the chunk.
class Recorder {
 public:
  explicit Recorder(Spool& spool) : spool_(spool) {}
  Recorder(const Recorder&) = delete;
  ~Recorder() { flush(); }

  void record(const Call& call);
  // Hands everything to the spool. Flush or destroy each recorder before the check.
  void flush();

 private:
  // An event's open chunk. Times and positions are written as steps from the previous call's.
  struct Stream {
    Bytes bytes;
    Instant sent;
    Stamp stamp;
  };

  void hand_over_largest();

  Spool& spool_;
  absl::flat_hash_map<uint64_t, Stream> streams_;
  size_t buffered_bytes_ = 0;
};

// A call as the record keeps it. The views point into a chunk.
struct Recorded {
  uint64_t id = 0;  // A digest of the request ID.
  Checksum payload;
  int64_t sent_us = 0;
  int64_t ended_us = 0;
  Stamp stamp;
  ByteView command;
  ByteView result;
  bool write = false;
  bool answered = false;
  bool not_sent = false;
  bool from_operator = false;
  bool result_is_digest = false;  // Long results of reads are kept as their encoded Checksum.
};

// Appends the chunk's calls, with the times of its origin's clock.
void unpack_calls(ByteView chunk, std::vector<Recorded>& calls);

// What stands for an order's payload in a recorded result.
Bytes payload_token(Checksum payload);

}  // namespace tessera::check
