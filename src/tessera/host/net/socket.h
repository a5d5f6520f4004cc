#pragma once

#include <absl/functional/function_ref.h>
#include <netinet/in.h>

#include <optional>
#include <vector>

#include "tessera/base/bytes.h"
#include "tessera/host/net/poll.h"
#include "tessera/replication/wire/ids.h"

namespace tessera::net {

constexpr uint64_t key_of(Address address) { return uint64_t{address.ip} << 16 | address.port; }
constexpr bool is_loopback(uint32_t ip) { return ip >> 24 == 127; }
sockaddr_in to_sockaddr(Address address);

// These two ask the kernel, and send nothing.

// The largest UDP payload that the route to `ip` carries unfragmented.
size_t route_datagram_bytes(uint32_t ip);
// Whether it is one of this machine's addresses. Throws std::system_error if it cannot tell.
bool is_local(uint32_t ip);

// Where a datagram came from.
struct Arrival : Address {
  uint32_t local_ip = 0;  // Where it was sent, if the socket notes that.
  Duration waited{};      // In the socket, if it times its arrivals.
};

// A UDP socket that never blocks.
class Socket {
 public:
  // The datagram may be changed in place, and lasts for the call.
  using Handler = absl::FunctionRef<void(const Arrival& from, std::span<uint8_t> datagram)>;

  // Port 0 picks a free one. A known port on every address notes where each arrival was sent.
  // Throws std::system_error, whose text names the address.
  // The address may overlap with that of a `predecessor`, which it is about to replace.
  Socket(Address local, size_t buffer_bytes, const Socket* predecessor = nullptr);

  void time_arrivals();
  // While this is on, the kernel queues the errors that other hosts send back. The socket polls as
  // POLLERR until take_refusals has emptied that queue, and each error fails one send or receive.
  void keep_errors(bool on);
  // Where datagrams went that were refused, because no process has that port.
  std::vector<Address> take_refusals();
  // Takes waiting datagrams, with at most `max_reads` system calls of up to 1 MiB each. Returns
  // whether more may be waiting.
  bool receive(size_t max_reads, Handler handle);
  // A socket that sends from the same address and port, with an empty send buffer of its own. It
  // receives nothing. Empty if the system refuses. Any thread may call it.
  [[nodiscard]] std::optional<Descriptor> open_twin() const;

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
