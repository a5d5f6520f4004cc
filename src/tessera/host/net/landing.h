#pragma once

#include <sys/socket.h>

#include <array>

#include "tessera/host/net/socket.h"

namespace tessera::net {

// Room for what one system call takes from a socket. With GRO each slot holds a run of one sender's
// datagrams.
class Landing {
 public:
  Landing();
  Landing(const Landing&) = delete;

  // The datagrams stay in place until the next read. Returns whether more may be waiting.
  bool read(int fd, Socket::Handler handle);

 private:
  static constexpr size_t kSlots = 16;

  struct alignas(cmsghdr) Control {
    std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in_pktinfo)) +
                            CMSG_SPACE(sizeof(timespec))>
        bytes;
  };

  void reset(size_t i);
  // Returns the size of the slot's datagrams.
  size_t read_control(size_t i, Arrival& from);

  timespec read_at_{};
  std::array<mmsghdr, kSlots> headers_{};
  std::array<iovec, kSlots> vectors_{};
  std::array<sockaddr_in, kSlots> senders_{};
  std::array<Control, kSlots> controls_{};
  std::array<std::array<uint8_t, 64 * kKiB>, kSlots> slots_;
};

}  // namespace tessera::net
