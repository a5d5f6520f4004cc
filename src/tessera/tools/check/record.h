// The record of what clients sent and got. The checker needs every call to an event, its creation
// included, and every try of a request ID.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/result.h"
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
  // No earlier call had its ID, and if this one is answered no later one will. The record then
  // needs neither the ID nor a payload that the event does not keep.
  bool only_try = false;
};

// A call as the record keeps it. The views point into a chunk.
struct Recorded {
  uint64_t event = 0;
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

  [[nodiscard]] bool got(api::Status status) const;
};

// Packs calls into chunks. Times and positions are written as steps from the previous call's.
class Packer {
 public:
  enum Kind : uint8_t {
    kSteps,  // Answered calls that the model replays as they are. They need no ID.
    kTries,  // Calls that must be looked at before the replay.
  };
  explicit Packer(Kind kind, uint32_t origin = Chunk::kHere) : kind_(kind), origin_(origin) {}

  void add(const Recorded& call);
  [[nodiscard]] size_t size() const { return bytes_.size(); }
  [[nodiscard]] bool full() const { return size() >= kChunkBytes; }
  // All that has been added since the last time.
  Chunk take();

 private:
  static constexpr size_t kChunkBytes = 60 * kKiB;

  Kind kind_;
  uint32_t origin_;
  Bytes bytes_;
  struct {
    uint64_t event = 0;
    int64_t sent_us = 0;
    int64_t ended_us = 0;
    Stamp stamp;
  } last_;
  Position first_ = UINT64_MAX;
};

// Takes one thread's calls, in any order. It allocates by the chunk.
class Recorder {
 public:
  explicit Recorder(Spool& spool) : spool_(spool) {}
  Recorder(const Recorder&) = delete;
  ~Recorder() { flush(); }

  void record(const Call& call);
  // Hands everything to the spool. Flush or destroy each recorder before the check.
  void flush();

 private:
  // An event's open chunks.
  struct Stream {
    Packer steps{Packer::kSteps};
    Packer tries{Packer::kTries};
    uint64_t last_call = 0;
  };

  void hand_over(uint64_t key, Packer& packer);
  void make_room();

  Spool& spool_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Stream>> streams_;
  std::deque<uint64_t> turns_;  // Their keys, in the order in which make_room looks at them.
  size_t buffered_bytes_ = 0;
  uint64_t calls_ = 0;
};

// Appends the chunk's calls, with the times of its origin's clock.
void unpack_calls(ByteView chunk, std::vector<Recorded>& calls);

// What stands for an order's payload in a recorded result.
Bytes payload_token(Checksum payload);

}  // namespace tessera::check
