// Gives a process the socket buffers of a stock Debian host, whatever this machine allows. The
// limits belong to the whole machine, so a namespace cannot lower them.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int setsockopt(int fd, int level, int name, const void* value, socklen_t size) noexcept {
  static constexpr int kDebianLimit = 212'992;
  const bool sizes_buffer = level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF);
  if (sizes_buffer && *static_cast<const int*>(value) > kDebianLimit) value = &kDebianLimit;
  return static_cast<int>(syscall(SYS_setsockopt, fd, level, name, value, size));
}
