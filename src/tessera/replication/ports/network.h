#pragma once

#include "tessera/base/bytes.h"
#include "tessera/base/time.h"
#include "tessera/replication/wire/ids.h"
#include "tessera/replication/wire/limits.h"

namespace tessera {

// A datagram that has been authenticated and decrypted. `message` lasts for the call.
struct Datagram {
  Address from;
  KeyKind key = KeyKind::kSale;
  Run run;  // The sender's.
  ByteView message;
  Duration waited{};  // In this host's socket.
};

// Unreliable datagrams within one group.
class Network {
 public:
  virtual ~Network() = default;

  // Seals `head` followed by `tail` once, and queues that datagram for each address. The two are
  // at most Settings::max_datagram_bytes less kSealBytes. The host flushes after each poll.
  virtual void send(std::span<const Address> to, KeyKind key, ByteView head, ByteView tail) = 0;
  // What the paths to all of the group's replicas carry, and at least kMinDatagramBytes. It may
  // change between polls. A larger datagram still arrives, but in slices, so it is lost more often.
  [[nodiscard]] virtual size_t datagram_bytes() const { return kMaxDatagramBytes; }
  // What the path to that client carries, as far as is known.
  [[nodiscard]] virtual size_t datagram_bytes_to(Address /*client*/) { return kMaxDatagramBytes; }
  // Where this host last heard that client, or else `reported`. Through NAT, or with several
  // addresses, a client is not where another replica saw it.
  [[nodiscard]] virtual Address client_address(Run /*run*/, bool /*is_operator*/,
                                               Address reported) const {
    return reported;
  }
};

}  // namespace tessera
