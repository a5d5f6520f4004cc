// Holds a process's clocks back. The file that CLOCK_LAG names has two 64-bit numbers of seconds,
// for the wall clock and for the time since boot, and may be changed in place.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* map_lags() {
  const char* path = std::getenv("CLOCK_LAG");
  const int file = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* lags = mmap(nullptr, 2 * sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
  if (lags == MAP_FAILED) std::abort();
  return static_cast<int64_t*>(lags);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the library's are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  static const volatile int64_t* const lags = map_lags();
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec -= lags[0];
  if (clock == CLOCK_BOOTTIME) time->tv_sec -= lags[1];
  return result;
}
