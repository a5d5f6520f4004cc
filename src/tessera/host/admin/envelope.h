// The operator protocol's datagrams: a tag byte, then one of these. See docs/sealing.md.
#pragma once

#include "tessera/base/codec.h"
#include "tessera/host/admin/messages.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::admin {

// Shows that an Ask was made for this run of the replica, and recently.
struct Ticket {
  using Growable = void;
  Run run;
  int64_t issued_us = 0;  // On the replica's monotonic clock.
};

struct Ask {
  using Growable = void;
  static constexpr uint8_t kTag = kFirstAdminTag;
  uint64_t call = 0;  // Unique within the caller's run.
  ReplicaId to = 0;
  std::optional<Ticket> ticket;
  Request request;
};

// "Ask again with this ticket."
struct Challenge {
  using Growable = void;
  static constexpr uint8_t kTag = kFirstAdminTag + 1;
  Run caller;
  uint64_t call = 0;
  Ticket ticket;
};

// A piece of an answer: its optional bytes, then its error.
struct Part {
  using Growable = void;
  static constexpr uint8_t kTag = kFirstAdminTag + 2;
  Run caller;
  uint64_t call = 0;
  Checksum whole;
  uint16_t number = 0;
  uint16_t count = 0;
  ByteView bytes;
};

// With a Part's other fields and the seal, it fits kMinDatagramBytes.
constexpr size_t kPartBytes = 1100;
// All parts are sent at once, and again if one is lost, so an answer must stay small.
constexpr size_t kMaxAnswerBytes = 64 * kKiB;

template <class T>
Bytes wrap(const T& message) {
  return encode(T::kTag, message);
}

template <class T>
std::optional<T> unwrap(ByteView message) {
  if (message.empty() || message[0] != T::kTag) return std::nullopt;
  return decode<T>(message.subspan(1));
}

}  // namespace tessera::admin
