#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

namespace tessera::os {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes the result of the system call `what`, and throws std::system_error if it failed.
  Descriptor(int fd, const char* what) : fd_(fd) {
    if (fd < 0) throw std::system_error(errno, std::generic_category(), what);
  }
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) ::close(fd_);
  }

  [[nodiscard]] int get() const { return fd_; }

 private:
  int fd_ = -1;
};

// Linux doubles a process's table of descriptors as it fills. Once there are threads, all that open
// anything meanwhile sleep for 20 to 40 ms. This gets that over with, for at most half a megabyte.
inline void grow_descriptor_table() {
  constexpr rlim_t kMostDescriptors = 65'536;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const int last = static_cast<int>(std::min(limit.rlim_cur, kMostDescriptors)) - 1;
  if (const int copy = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last); copy >= 0) close(copy);
}

// Most systems start a process with room for only 1,024 descriptors. Raises that as far as it may,
// and returns the new limit.
inline size_t raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  grow_descriptor_table();
  return limit.rlim_max;
}

}  // namespace tessera::os
