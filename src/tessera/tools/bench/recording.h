#pragma once

#include "tessera/host/client/request.h"
#include "tessera/host/net/poll.h"
#include "tessera/tools/check/record.h"

namespace tessera::bench {

// A time no earlier than now. The clock rounds down.
inline Instant now_or_later() { return net::now() + 1us; }

// Completes `call` from its reply, and records it. A read without an answer tells nothing.
inline void record_reply(check::Recorder& recorder, check::Call call, const client::Reply& reply) {
  const bool answered = reply.cause == client::Cause::kAnswered;
  if (!answered && !call.write) return;
  call.fate = answered                                     ? check::Fate::kAnswered
              : reply.outcome == client::Outcome::kUnknown ? check::Fate::kUnknown
                                                           : check::Fate::kNotSent;
  call.id = reply.id;
  call.stamp = reply.stamp;
  call.result = reply.encoded;
  recorder.record(call);
}

}  // namespace tessera::bench
