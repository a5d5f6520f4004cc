#include "tessera/host/net/socket.h"

#include <ifaddrs.h>
#include <linux/errqueue.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <system_error>

#include "tessera/base/per_thread.h"
#include "tessera/host/config/address.h"
#include "tessera/replication/wire/limits.h"

namespace tessera::net {
namespace {

constexpr size_t kIpAndUdpHeaderBytes = 20 + 8;
constexpr int kEthernetMtu = 1500;
constexpr int kSocketType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

// Room for one recvmmsg. With GRO each slot holds a run of one sender's datagrams.
class Landing {
 public:
  static constexpr size_t kSlots = 16;

  Landing() {
    for (size_t i = 0; i < kSlots; ++i) {
      vectors_[i] = {slots_[i].data(), slots_[i].size()};
      reset(i);
    }
  }

  size_t read(int fd, Socket::Handler handle) {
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
    return count;
  }

 private:
  struct alignas(cmsghdr) Control {
    std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(in_pktinfo)) +
                            CMSG_SPACE(sizeof(timespec))>
        bytes;
  };

  void reset(size_t i) {
    headers_[i].msg_hdr = {.msg_name = &senders_[i],
                           .msg_namelen = sizeof(sockaddr_in),
                           .msg_iov = &vectors_[i],
                           .msg_iovlen = 1,
                           .msg_control = &controls_[i],
                           .msg_controllen = sizeof(Control)};
  }

  // Returns the size of the slot's datagrams.
  size_t read_control(size_t i, Arrival& from) {
    msghdr& header = headers_[i].msg_hdr;
    int segment = 0;
    for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr;
         item = CMSG_NXTHDR(&header, item)) {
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

  timespec read_at_{};
  std::array<mmsghdr, kSlots> headers_{};
  std::array<iovec, kSlots> vectors_{};
  std::array<sockaddr_in, kSlots> senders_{};
  std::array<Control, kSlots> controls_{};
  std::array<std::array<uint8_t, 64 * kKiB>, kSlots> slots_;
};

bool set_option(int fd, int level, int name, int value) {
  return setsockopt(fd, level, name, &value, sizeof value) == 0;
}

bool bind_to(int fd, Address local) {
  const sockaddr_in name = to_sockaddr(local);
  return bind(fd, reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

template <class T>
T get_option(int fd, int level, int name) {
  T value{};
  socklen_t size = sizeof value;
  getsockopt(fd, level, name, &value, &size);
  return value;
}

}  // namespace

sockaddr_in to_sockaddr(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

size_t route_datagram_bytes(uint32_t ip) {
  constexpr uint16_t kAnyPort = 9;
  const sockaddr_in to = to_sockaddr({ip, kAnyPort});
  // This runs amid a sale, so a process that is out of descriptors guesses, and does not throw.
  const int probe = socket(AF_INET, kSocketType, 0);
  const bool routed = connect(probe, reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0;
  const size_t mtu = routed ? get_option<int>(probe, IPPROTO_IP, IP_MTU) : kEthernetMtu;
  if (probe >= 0) close(probe);
  return std::min(mtu - kIpAndUdpHeaderBytes, kMaxDatagramBytes);
}

// Binding would not tell, since net.ipv4.ip_nonlocal_bind allows any address.
bool is_local(uint32_t ip) {
  ifaddrs* all = nullptr;
  if (is_loopback(ip)) return true;
  if (getifaddrs(&all) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot list this machine's addresses");
  }
  bool found = false;
  for (const ifaddrs* one = all; one != nullptr; one = one->ifa_next) {
    const auto* name = reinterpret_cast<const sockaddr_in*>(one->ifa_addr);
    found |= name != nullptr && name->sin_family == AF_INET && ntohl(name->sin_addr.s_addr) == ip;
  }
  freeifaddrs(all);
  return found;
}

Socket::Socket(Address local, size_t buffer_bytes, const Socket* predecessor)
    : socket_(socket(AF_INET, kSocketType, 0), "socket") {
  // Only a privileged process may pass the system's limit. Others get as much as it allows.
  const int size = static_cast<int>(buffer_bytes);
  if (!set_option(fd(), SOL_SOCKET, SO_RCVBUFFORCE, size)) {
    set_option(fd(), SOL_SOCKET, SO_RCVBUF, size);
  }
  if (!set_option(fd(), SOL_SOCKET, SO_SNDBUFFORCE, size)) {
    set_option(fd(), SOL_SOCKET, SO_SNDBUF, size);
  }
  set_option(fd(), SOL_UDP, UDP_GRO, 1);
  set_option(fd(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);  // It never fragments.
  if (local.ip == 0 && local.port != 0) set_option(fd(), IPPROTO_IP, IP_PKTINFO, 1);
  // Only for the moment, so that a second replica still finds the port in use.
  const auto let_overlap = [&](int on) {
    if (predecessor == nullptr) return;
    for (const int one : {fd(), predecessor->fd()}) set_option(one, SOL_SOCKET, SO_REUSEADDR, on);
  };
  let_overlap(1);
  const int error = bind_to(fd(), local) ? 0 : errno;
  let_overlap(0);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(),
                            "cannot listen on UDP " + config::to_string(local));
  }
}

void Socket::time_arrivals() { set_option(fd(), SOL_SOCKET, SO_TIMESTAMPNS, 1); }

void Socket::keep_errors(bool on) { set_option(fd(), IPPROTO_IP, IP_RECVERR, on ? 1 : 0); }

std::vector<Address> Socket::take_refusals() {
  // A flood of errors must not hold up the caller. The rest keep the socket ready.
  constexpr int kMostAtOnce = 64;
  std::vector<Address> refused;
  for (int taken = 0; taken < kMostAtOnce; ++taken) {
    sockaddr_in to{};
    alignas(cmsghdr) std::array<uint8_t, 256> control{};
    msghdr header{.msg_name = &to,
                  .msg_namelen = sizeof to,
                  .msg_control = control.data(),
                  .msg_controllen = control.size()};
    if (recvmsg(fd(), &header, MSG_ERRQUEUE) < 0) break;
    for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr;
         item = CMSG_NXTHDR(&header, item)) {
      if (item->cmsg_level != IPPROTO_IP || item->cmsg_type != IP_RECVERR) continue;
      sock_extended_err error{};
      std::memcpy(&error, CMSG_DATA(item), sizeof error);
      if (error.ee_errno == ECONNREFUSED)
        refused.push_back({ntohl(to.sin_addr.s_addr), ntohs(to.sin_port)});
    }
  }
  return refused;
}

bool Socket::receive(size_t max_reads, Handler handle) {
  // A thread's sockets share one landing, so a thousand clients cost no more memory than one. A
  // handler that itself receives finds it taken, and makes another.
  std::unique_ptr<Landing>& spare = per_thread([] { return std::unique_ptr<Landing>(); });
  std::unique_ptr<Landing> landing = spare ? std::move(spare) : std::make_unique<Landing>();
  bool more = true;
  for (; more && max_reads > 0; --max_reads) more = landing->read(fd(), handle) == Landing::kSlots;
  spare = std::move(landing);
  return more;
}

std::optional<Descriptor> Socket::open_twin() const {
  const int made = socket(AF_INET, kSocketType, 0);
  if (made < 0) return std::nullopt;
  Descriptor twin(made, "socket");
  // Only a socket that asks for it can share the port, so a second replica still finds it in use.
  const bool first = get_option<int>(fd(), SOL_SOCKET, SO_REUSEPORT) == 0;
  if (first) set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(twin.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(twin.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  const bool bound = bind_to(twin.get(), address());
  // The port keeps this rule: every arrival goes to its oldest socket.
  sock_filter oldest = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog rule{1, &oldest};
  if (first && setsockopt(fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &rule, sizeof rule) != 0) {
    set_option(fd(), SOL_SOCKET, SO_REUSEPORT, 0);
    return std::nullopt;
  }
  return bound ? std::optional(std::move(twin)) : std::nullopt;
}

Address Socket::address() const {
  sockaddr_in name{};
  socklen_t size = sizeof name;
  getsockname(fd(), reinterpret_cast<sockaddr*>(&name), &size);
  return {ntohl(name.sin_addr.s_addr), ntohs(name.sin_port)};
}

size_t Socket::receive_buffer_bytes() const {
  return get_option<int>(fd(), SOL_SOCKET, SO_RCVBUF) / 2;  // The kernel reports twice the request.
}

uint64_t Socket::overflows() const {
  using Info = std::array<uint32_t, SK_MEMINFO_VARS>;
  return get_option<Info>(fd(), SOL_SOCKET, SO_MEMINFO)[SK_MEMINFO_DROPS];
}

}  // namespace tessera::net
