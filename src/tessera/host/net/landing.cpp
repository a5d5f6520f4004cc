#include "tessera/host/net/landing.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace tessera::net {

Landing::Landing() {
  for (size_t i = 0; i < kSlots; ++i) {
    vectors_[i] = {slots_[i].data(), slots_[i].size()};
    reset(i);
  }
}

bool Landing::read(int fd, Socket::Handler handle) {
  const size_t count = std::max(recvmmsg(fd, headers_.data(), kSlots, 0, nullptr), 0);
  if (count > 0) clock_gettime(CLOCK_REALTIME, &read_at_);
  for (size_t i = 0; i < count; ++i) {
    Arrival from{{ntohl(senders_[i].sin_addr.s_addr), ntohs(senders_[i].sin_port)}};
    std::span<uint8_t> rest(slots_[i].data(), headers_[i].msg_len);
    const size_t segment = read_control(i, from);
    reset(i);
    do {
      const size_t size = std::min(segment, rest.size());
      handle(from, rest.first(size));
      rest = rest.subspan(size);
    } while (!rest.empty());
  }
  return count == kSlots;
}

void Landing::reset(size_t i) {
  headers_[i].msg_hdr = {.msg_name = &senders_[i],
                         .msg_namelen = sizeof(sockaddr_in),
                         .msg_iov = &vectors_[i],
                         .msg_iovlen = 1,
                         .msg_control = &controls_[i],
                         .msg_controllen = sizeof(Control)};
}

size_t Landing::read_control(size_t i, Arrival& from) {
  msghdr& header = headers_[i].msg_hdr;
  int segment = 0;
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level == SOL_UDP && item->cmsg_type == UDP_GRO) {
      std::memcpy(&segment, CMSG_DATA(item), sizeof segment);
    } else if (item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_PKTINFO) {
      in_pktinfo info{};
      std::memcpy(&info, CMSG_DATA(item), sizeof info);
      from.local_ip = ntohl(info.ipi_spec_dst.s_addr);
    } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPNS) {
      timespec came{};
      std::memcpy(&came, CMSG_DATA(item), sizeof came);
      const Duration waited =
          (read_at_.tv_sec - came.tv_sec) * 1s + (read_at_.tv_nsec - came.tv_nsec) / 1000 * 1us;
      // The stamp is by the wall clock, which may have been set since.
      from.waited = std::clamp<Duration>(waited, 0us, 1s);
    }
  }
  return segment > 0 ? segment : headers_[i].msg_len;
}

}  // namespace tessera::net
