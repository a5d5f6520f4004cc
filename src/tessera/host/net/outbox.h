#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/socket.h>

#include <array>

#include "tessera/host/net/sources.h"

namespace tessera::net {

struct Sent {
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
  uint64_t unsent = 0;   // Datagrams that the kernel refused. They count as lost.
  uint64_t detours = 0;  // Times that the send buffer was full.
  // Of the unsent, those for which neither their size nor a full buffer is to blame, and the last.
  uint64_t failed = 0;
  Address failed_to;
  int failed_errno = 0;
};

// Gathers a turn's datagrams and sends them with one system call. A receiver's datagrams keep
// their order, and those of equal size go down the stack as one packet (GSO), also where they are
// not neighbours in memory.
class Outbox {
 public:
  Outbox(const Socket& socket, Sources& sources) : socket_(socket), sources_(sources) {}

  // If not, it should be flushed before it takes that much more.
  [[nodiscard]] bool has_room(size_t size) const;
  // Room for the next datagram, which lasts until the next compose or flush.
  std::span<uint8_t> compose(size_t size);
  // All that have been composed since the last flush, end to end.
  std::span<uint8_t> composed() { return {arena_.data(), used_}; }
  // Queues that datagram for one more receiver.
  void address_to(Address to);
  // The same, as a packet of its own.
  void address_alone_to(Address to);
  void flush();

  // The addresses whose routes have refused a datagram as too large, since the last call.
  std::vector<Address> take_narrow_routes() { return std::exchange(narrow_routes_, {}); }

  [[nodiscard]] const Sent& sent() const { return sent_; }

 private:
  // The control messages of a train, in their order.
  static constexpr size_t kSourceBytes = CMSG_SPACE(sizeof(in_pktinfo));
  static constexpr size_t kSegmentBytes = CMSG_SPACE(sizeof(uint16_t));

  // Datagrams of one train that are neighbours in the arena.
  struct Stretch {
    uint32_t train;
    uint32_t offset;
    uint32_t size;
  };
  // Datagrams for one receiver, all of `segment` bytes but the last.
  struct Train {
    sockaddr_in to;
    uint32_t source = 0;
    uint32_t segment = 0;
    uint32_t count = 0;
    uint32_t bytes = 0;
    uint32_t stretches = 0;
    uint32_t last_stretch = 0;
    alignas(cmsghdr) std::array<uint8_t, kSourceBytes + kSegmentBytes> control{};

    [[nodiscard]] bool takes(uint32_t size) const;
  };

  void lay_out();
  void send_trains();
  void count_refusal(const msghdr& refused, size_t datagrams);
  void send_singly(int fd, msghdr train, size_t segment);

  const Socket& socket_;
  Sources& sources_;
  Bytes arena_;
  uint32_t newest_ = 0;  // Where the last composed datagram starts.
  uint32_t used_ = 0;
  std::vector<Stretch> stretches_;
  std::vector<Train> trains_;
  absl::flat_hash_map<uint64_t, uint32_t> last_train_;  // By receiver.
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> headers_;
  std::vector<Address> narrow_routes_;
  Sent sent_;
};

}  // namespace tessera::net
