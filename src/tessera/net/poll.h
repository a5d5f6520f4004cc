// Clocks, descriptors and waiting: what a loop around the protocol code needs.
#pragma once

#include <poll.h>

#include <span>
#include <utility>

#include "tessera/base/time.h"

namespace tessera::net {

Instant now();
UnixMs wall_clock();

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes the result of the system call `what`, and throws std::system_error if it failed.
  Descriptor(int fd, const char* what);
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] int get() const { return fd_; }

 private:
  int fd_ = -1;
};

// Sleeps until one of the descriptors is ready, or until `until`, to the microsecond.
void wait(std::span<pollfd> descriptors, Instant until);
void wait_readable(int fd, Instant until);

// Makes this thread's timeouts precise. By default the kernel may add 50 microseconds to each.
void sharpen_timers();

// Lets any thread wake one that waits on fd().
class Wakeup {
 public:
  Wakeup();

  [[nodiscard]] int fd() const { return event_.get(); }
  void signal() const;
  void clear() const;

 private:
  Descriptor event_;
};

}  // namespace tessera::net
