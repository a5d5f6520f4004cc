#pragma once

#include "tessera/base/bytes.h"
#include "tessera/wire/ids.h"

namespace tessera {

// A datagram that has been authenticated and decrypted. `message` lasts for the call.
struct Datagram {
  Address from;
  KeyKind key = KeyKind::kSale;
  Run run;  // The sender's.
  ByteView message;
};

// Unreliable datagrams within one group.
class Network {
 public:
  virtual ~Network() = default;

  // Seals `head` followed by `tail` once, and queues that datagram for each address. The two are
  // at most the datagram size less kSealBytes. The host flushes after each poll.
  virtual void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) = 0;
};

}  // namespace tessera
