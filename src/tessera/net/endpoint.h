#pragma once

#include "tessera/net/loss.h"
#include "tessera/net/outbox.h"
#include "tessera/net/sealing.h"
#include "tessera/net/socket.h"

namespace tessera::net {

struct Received {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
  uint64_t rejected = 0;  // Malformed, not authentic, or meant for someone else.
};

struct EndpointOptions {
  Address local;  // By default, any interface and a free port.
  size_t buffer_bytes = 8 * kMiB;
  std::vector<KeyKind> accepts;
  std::optional<GroupId> only_group;
  Loss loss;  // Of what it sends.
};

// A socket that carries sealed datagrams, for one thread.
class Endpoint {
 public:
  using Handler = absl::FunctionRef<void(GroupId group, const Datagram& datagram)>;

  Endpoint(const Keyring& keyring, const EndpointOptions& options);

  // As Network::send.
  void send(GroupId group, std::span<const Address> to, KeyKind key, ByteView head, ByteView tail);
  void flush() { outbox_.flush(); }
  // As Socket::receive, for authentic datagrams only.
  bool receive(size_t max_reads, Handler handle);

  [[nodiscard]] Run run() const { return sealer_.run(); }
  [[nodiscard]] const Socket& socket() const { return socket_; }
  [[nodiscard]] const Sent& sent() const { return outbox_.sent(); }
  [[nodiscard]] const Received& received() const { return received_; }

 private:
  Socket socket_;
  Sealer sealer_;
  Opener opener_;
  Outbox outbox_;
  LossModel loss_;
  Received received_;
};

}  // namespace tessera::net
