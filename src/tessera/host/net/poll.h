// Clocks, descriptors and waiting: what a loop around the protocol code needs.
#pragma once

#include <absl/functional/function_ref.h>
#include <poll.h>

#include <span>

#include "tessera/host/os/clock.h"
#include "tessera/host/os/descriptor.h"

namespace tessera::net {

using os::Descriptor;
using os::now;
using os::wall_clock;

// Sleeps until one of the descriptors is ready, or until `until`, to the microsecond.
void wait(std::span<pollfd> descriptors, Instant until);
void wait_readable(int fd, Instant until);

// Waits on many descriptors, at a cost that does not grow with their number.
class ReadSet {
 public:
  ReadSet();

  // It is watched until it is closed.
  void add(int fd, uint32_t tag);
  // Sleeps as wait() does, then calls `readable` with the tag of each that is.
  void wait(Instant until, absl::FunctionRef<void(uint32_t)> readable);

 private:
  Descriptor epoll_;
};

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
