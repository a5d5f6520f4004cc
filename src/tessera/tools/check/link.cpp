#include "tessera/tools/check/link.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <thread>

#include "tessera/host/os/clock.h"

namespace tessera::check {
namespace {

[[noreturn]] void fail(const std::string& what, int error = errno) {
  throw std::system_error(error, std::generic_category(), what);
}

sockaddr_in to_socket_address(Address address) {
  return {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.ip)}};
}

int open_socket() { return ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0); }

}  // namespace

Link::Link(int socket) : socket_(socket) {
  if (socket_ < 0) fail("opening a socket");
  const auto set = [this](int level, int option, int value) {
    ::setsockopt(socket_, level, option, &value, sizeof value);
  };
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // A peer may be silent for as long as the run lasts, but a dead machine shows within a minute.
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 15);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set(IPPROTO_TCP, TCP_KEEPCNT, 9);
}

Link::~Link() { ::close(socket_); }

std::unique_ptr<Link> Link::connect(Address address, Instant deadline) {
  const sockaddr_in to = to_socket_address(address);
  while (true) {
    auto link = std::make_unique<Link>(open_socket());
    int error = ::connect(link->socket_, reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0
                    ? 0
                    : errno;
    if (error == EINPROGRESS) {
      socklen_t size = sizeof error;
      error = ETIMEDOUT;
      if (link->wait(POLLOUT, deadline)) {
        ::getsockopt(link->socket_, SOL_SOCKET, SO_ERROR, &error, &size);
      }
    }
    if (error == 0) return link;
    if (os::now() >= deadline) {
      fail(fmt::format("joining the bench process on port {}", address.port), error);
    }
    std::this_thread::sleep_for(50ms);
  }
}

std::unique_ptr<Link> Link::listen(Address address) {
  auto link = std::make_unique<Link>(open_socket());
  const sockaddr_in at = to_socket_address(address);
  if (::bind(link->socket_, reinterpret_cast<const sockaddr*>(&at), sizeof at) != 0 ||
      ::listen(link->socket_, SOMAXCONN) != 0) {
    const int error = errno;
    fail(fmt::format("listening on TCP port {}", address.port), error);
  }
  return link;
}

std::unique_ptr<Link> Link::accept(Instant deadline) const {
  if (!wait(POLLIN, deadline)) fail("waiting for the other bench processes to join", ETIMEDOUT);
  return std::make_unique<Link>(::accept4(socket_, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
}

uint32_t Link::peer_ip() const {
  sockaddr_in peer{};
  socklen_t size = sizeof peer;
  if (::getpeername(socket_, reinterpret_cast<sockaddr*>(&peer), &size) != 0) fail("getpeername");
  return ntohl(peer.sin_addr.s_addr);
}

void Link::send(ByteView message) const {
  const uint64_t size = message.size();
  write({reinterpret_cast<const uint8_t*>(&size), sizeof size}, message.empty() ? 0 : MSG_MORE);
  write(message, 0);
}

Bytes Link::receive(Instant deadline, size_t max_bytes) const {
  uint64_t size = 0;
  read({reinterpret_cast<uint8_t*>(&size), sizeof size}, deadline);
  if (size > max_bytes) fail("reading from another bench process", EMSGSIZE);
  Bytes message(size);
  read(message, deadline);
  return message;
}

void Link::abort() const { ::shutdown(socket_, SHUT_RDWR); }

bool Link::wait(short events, Instant deadline) const {
  pollfd watched{.fd = socket_, .events = events};
  while (true) {
    const Duration left = std::clamp<Duration>(deadline - os::now(), 0us, 1h);
    const auto left_ms = std::chrono::ceil<std::chrono::milliseconds>(left).count();
    if (::poll(&watched, 1, static_cast<int>(left_ms)) > 0) return true;
    if (left == 0us) return false;
  }
}

void Link::write(ByteView bytes, int flags) const {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket_, bytes.data(), bytes.size(), flags | MSG_NOSIGNAL);
    if (sent >= 0) {
      bytes = bytes.subspan(sent);
    } else if (errno != EAGAIN || !wait(POLLOUT, kNever)) {
      fail("writing to another bench process");
    }
  }
}

void Link::read(std::span<uint8_t> bytes, Instant deadline) const {
  constexpr const char* kWhat = "reading from another bench process";
  while (!bytes.empty()) {
    const ssize_t got = ::recv(socket_, bytes.data(), bytes.size(), 0);
    if (got == 0) fail(kWhat, ECONNRESET);
    if (got > 0) {
      bytes = bytes.subspan(got);
    } else if (errno != EAGAIN) {
      fail(kWhat);
    } else if (!wait(POLLIN, deadline)) {
      fail(kWhat, ETIMEDOUT);
    }
  }
}

}  // namespace tessera::check
