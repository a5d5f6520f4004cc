// The record of what clients sent and got. The checker needs every call to an event, its creation
// included, and every try of a request ID.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/check/spool.h"
#include "tessera/wire/request.h"

namespace tessera::check {

enum class Fate : uint8_t {
  kAnswered,
  kUnknown,  // Shed, timed out or abandoned. A write needs an answered call with the same ID.
  kNotSent,  // It never left the process.
};

// One try of one request. The views need only last for Recorder::record.
struct Call {
  uint64_t event = 0;  // The request's scope.
  bool write = false;
  RequestId id;      // Of a write.
  ByteView command;  // An encoded api::Command.
  Digest payload;    // digest_of(payload), or zero for an empty payload.
  Instant sent;      // No later than the real send.
  Instant ended;     // No earlier than the answer's arrival.
  Fate fate = Fate::kAnswered;
  Stamp stamp;      // Of an answered call.
  ByteView result;  // Of an answered call: an encoded api::Result.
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

  Spool& spool_;
  absl::flat_hash_map<uint64_t, Stream> streams_;
  size_t buffered_bytes_ = 0;
  Bytes scratch_;
};

}  // namespace tessera::check
