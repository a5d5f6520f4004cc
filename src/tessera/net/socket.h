#pragma once

#include <absl/functional/function_ref.h>
#include <netinet/in.h>

#include "tessera/base/bytes.h"
#include "tessera/net/poll.h"
#include "tessera/wire/ids.h"

namespace tessera::net {

constexpr uint64_t key_of(Address address) { return uint64_t{address.ip} << 16 | address.port; }
sockaddr_in to_sockaddr(Address address);

// The largest UDP payload, up to `limit`, that the routes to all the peers carry unfragmented.
// It asks the routing table and sends nothing.
size_t path_datagram_bytes(std::span<const Address> peers, size_t limit);

// A UDP socket that never blocks.
class Socket {
 public:
  // The datagram may be changed in place, and lasts for the call.
  using Handler = absl::FunctionRef<void(Address from, std::span<uint8_t> datagram)>;

  // Port 0 picks a free one. Throws std::system_error, whose text names the address.
  Socket(Address local, size_t buffer_bytes);

  // Takes waiting datagrams, with at most `max_reads` system calls of up to 1 MiB each. Returns
  // whether more may be waiting.
  bool receive(size_t max_reads, Handler handle);

  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] Address address() const;
  // Less than was asked for if net.core.rmem_max is, and the process may not exceed it.
  [[nodiscard]] size_t receive_buffer_bytes() const;
  // How often the kernel has dropped arrivals because that buffer was full.
  [[nodiscard]] uint64_t overflows() const;

 private:
  Descriptor socket_;
};

}  // namespace tessera::net
