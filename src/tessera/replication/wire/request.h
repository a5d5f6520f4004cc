// A request as replication sees it: who may retry it, and opaque bytes.
#pragma once

#include "tessera/base/checksum.h"
#include "tessera/base/digest.h"
#include "tessera/replication/wire/ids.h"

namespace tessera {

// Unique within a scope. Clients count from 1, per scope. Counter 0 is a free-form key: `client`
// is the key's hash, and makes that one request.
struct RequestId {
  Uid client;
  uint64_t counter = 0;
  auto operator<=>(const RequestId&) const = default;
};

// The newest formats of this release and of the previous one. An upgraded group keeps its format
// until its log switches. Both numbers rise with a release, so no rule may depend on them: each
// rule has a constant of its own, such as wire::kStrandFormat or a quirk::Quirk.
constexpr uint8_t kLogFormat = 6;
constexpr uint8_t kPreviousFormat = 5;
// The oldest in which a group logs new entries. One with older files goes on in this.
constexpr uint8_t kOldestFormat = 3;

enum class RequestKind : uint8_t {
  kRead,         // Has no ID, and runs on one replica.
  kWrite,        // Its payload is logged, but the service sees only the digest.
  kKeptPayload,  // A write whose payload is replicated state, such as a purchase.
};

// The views last for the call that receives the request.
struct Request {
  RequestKind kind = RequestKind::kRead;
  bool from_operator = false;  // Its body was sealed with the operator's key.
  uint64_t scope = 0;          // The event.
  RequestId id;
  ByteView command;
  uint32_t payload_size = 0;
  Digest payload_digest;  // Zero for an empty payload, and in format 1.
  // Format 1 knew a payload by this. It is set wherever a result of that time may have the ID, and
  // for kKeptPayload.
  Checksum payload_checksum;
  ByteView payload;  // Set for kKeptPayload only.
  // The format of its entry. An entry that an earlier release logged must be applied by that
  // release's rules, since other replicas have its effects in their checkpoints.
  uint8_t format = kLogFormat;
  bool new_id = false;  // As in channel::Call.
};

}  // namespace tessera
