#include "tessera/net/poll.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>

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
