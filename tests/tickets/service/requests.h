#pragma once

#include "tessera/base/codec.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/moves/seal.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::service {

// A request that owns its command.
struct Call {
  Call(api::EventId event, RequestId id, const api::Command& what, ByteView payload = {})
      : command(encode(what)),
        head{.kind = api::kind_of(what),
             .from_operator = api::is_operator_only(what),
             .scope = event,
             .id = id,
             .payload_size = static_cast<uint32_t>(payload.size()),
             .payload_digest = payload.empty() ? Digest() : digest_of(payload),
             .payload_checksum = payload.empty() ? Checksum() : checksum_of(payload),
             .payload = api::kind_of(what) == RequestKind::kKeptPayload ? payload : ByteView()} {}

  [[nodiscard]] Request request() const {
    Request whole = head;
    whole.command = command;
    return whole;
  }

  Bytes command;
  Request head;
};

// As a group of that format sends it.
inline api::MoveStep letter_with(const moves::Step& step, uint8_t format = kLogFormat) {
  return {.pass = moves::pass_of(bytes_of("secret")),
          .step = encode(step),
          .format = api::format_as_named(format)};
}

}  // namespace tessera::service
