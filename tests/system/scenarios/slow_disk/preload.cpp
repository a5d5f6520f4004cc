// Slows a process's files down, while a file named `slow` is in its working folder. Each thread
// then writes 10 MB a second, and each read takes 50 ms.
#include <sys/syscall.h>
#include <unistd.h>

namespace {

void wait_if_slow(useconds_t time_us) {
  if (access("slow", F_OK) == 0) usleep(time_us);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the library's are reserved.
extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  wait_if_slow(static_cast<useconds_t>(size / 10));
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  wait_if_slow(50'000);
  return syscall(SYS_pread64, fd, bytes, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
