#include "tessera/host/net/poll.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>

namespace tessera::net {

void wait(std::span<pollfd> descriptors, Instant until) {
  const Instant start = now();
  const Duration left = std::max(until, start) - start;
  const timespec timeout{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count() * 1000};
  for (pollfd& descriptor : descriptors) descriptor.revents = 0;
  // An interruption is an early return, which every caller's loop allows for.
  ppoll(descriptors.data(), descriptors.size(), until == kNever ? nullptr : &timeout, nullptr);
}

void wait_readable(int fd, Instant until) {
  pollfd descriptor{.fd = fd, .events = POLLIN};
  wait({&descriptor, 1}, until);
}

ReadSet::ReadSet() : epoll_(epoll_create1(EPOLL_CLOEXEC), "epoll_create1") {}

void ReadSet::add(int fd, uint32_t tag) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = tag}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "epoll_ctl");
  }
}

void ReadSet::wait(Instant until, absl::FunctionRef<void(uint32_t)> readable) {
  // The set's own timeout counts whole milliseconds.
  if (until > now()) wait_readable(epoll_.get(), until);
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) readable(events[i].data.u32);
}

void sharpen_timers() {
  constexpr unsigned long kSlackNs = 5000;
  prctl(PR_SET_TIMERSLACK, kSlackNs);
}

Wakeup::Wakeup() : event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd") {}

void Wakeup::signal() const { eventfd_write(fd(), 1); }

void Wakeup::clear() const {
  eventfd_t count = 0;
  eventfd_read(fd(), &count);
}

}  // namespace tessera::net
