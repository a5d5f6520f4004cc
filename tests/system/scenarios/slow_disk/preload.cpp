// Slows a process's files down, while a file named `slow` is in its working folder. Its threads
// then share a disk that writes 10 MB a second, and each read takes 50 ms. While one named
// `slow_syncs` is there, each sync takes 60 ms. With `late_writes` each write takes 120 ms,
// whatever its size. With `late_reads` each read takes 500 ms, and with `few_reads` the threads
// share 20 reads a second.
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

bool is_slow() { return access("slow", F_OK) == 0; }

// In pieces, so that a large write does not hold up another thread's small one for long.
void wait_for_the_disk(size_t bytes) {
  constexpr size_t kPieceBytes = 262'144;
  static std::atomic<Clock::time_point> busy_until;
  for (size_t done = 0; done < bytes; done += kPieceBytes) {
    const std::chrono::microseconds time(std::min(bytes - done, kPieceBytes) / 10);
    Clock::time_point before = busy_until;
    Clock::time_point end;
    do {
      end = std::max(before, Clock::now()) + time;
    } while (!busy_until.compare_exchange_weak(before, end));
    std::this_thread::sleep_until(end);
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the library's are reserved.
extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  if (is_slow()) wait_for_the_disk(size);
  // Less than a block is a write into the page cache.
  if (access("late_writes", F_OK) == 0 && size >= 512) usleep(120'000);
  return syscall(SYS_pwrite64, fd, bytes, size, offset);
}

extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  if (is_slow()) usleep(50'000);
  if (access("late_reads", F_OK) == 0) usleep(500'000);
  if (access("few_reads", F_OK) == 0) wait_for_the_disk(500'000);
  return syscall(SYS_pread64, fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  if (access("slow_syncs", F_OK) == 0) usleep(60'000);
  return static_cast<int>(syscall(SYS_fdatasync, fd));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
