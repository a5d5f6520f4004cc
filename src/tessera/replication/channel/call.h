#pragma once

#include <functional>

#include "tessera/replication/wire/request.h"
#include "tessera/replication/wire/stages.h"

namespace tessera::channel {

// How a call ended.
enum class Ending : uint8_t {
  kAnswered,
  kShed,      // The group is past its capacity.
  kTimedOut,  // No answer came by the deadline.
  kClosed,    // The channel closed first.
};

// Among the calls that may be shed, a higher one goes first while the group is past its capacity.
enum class Rank : uint8_t { kHigh, kUsual, kLow };

struct Call;

struct Completion {
  Ending ending = Ending::kAnswered;
  bool sent = false;  // Whether this call ever left the process.
  Stamp stamp;
  ByteView result;  // Lasts for the callback.
  Stages stages;
  Call* call = nullptr;  // The callback may take its command, but must leave its payload.
  uint8_t format = 0;    // Of the entry that answered it, or 0 if that is not known.
};

// Within kMaxCommandBytes and kMaxPayloadBytes.
struct Call {
  RequestKind kind = RequestKind::kRead;
  uint64_t scope = 0;
  RequestId id;
  Bytes command;
  Bytes payload;
  bool urgent = false;  // Goes ahead of the others, and is shed last.
  Rank rank = Rank::kUsual;
  Instant deadline = kNever;
  std::function<void(const Completion&)> done;  // Called exactly once. It may submit.
  bool new_id = false;                          // The client expects the ID to be new to the group.
  // If it says so, the call ends at its deadline though its answer is arriving. May be empty.
  std::function<bool()> abandoned;
  // A random number, drawn after the call arrived. It goes into the digest of the call's body, so
  // the same call from a copy of this process has another digest.
  uint64_t draw = 0;
};

}  // namespace tessera::channel
