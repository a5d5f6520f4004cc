#include "tessera/host/server/pulse.h"

#include <pthread.h>
#include <sys/resource.h>

#include <condition_variable>

#include "tessera/base/check.h"
#include "tessera/host/net/poll.h"

namespace tessera::server {
namespace {

constexpr Duration kPeriod = 1s;
// In a period. Timers and health checks take far less.
constexpr Duration kMuchWork = 50ms;

struct Work {
  std::chrono::nanoseconds of_thread{};
  std::chrono::nanoseconds of_process{};
  int64_t disk_blocks = 0;
};

std::chrono::nanoseconds time_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

Work work_so_far(clockid_t thread_clock) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {time_on(thread_clock), time_on(CLOCK_PROCESS_CPUTIME_ID),
          usage.ru_inblock + usage.ru_oublock};
}

}  // namespace

Pulse::Pulse() : last_(net::now()) {
  clockid_t clock{};
  const int error = pthread_getcpuclockid(pthread_self(), &clock);
  TESSERA_CHECK(error == 0);
  watcher_ = std::jthread([this, clock](const std::stop_token& stop) { watch(stop, clock); });
}

void Pulse::watch(const std::stop_token& stop, clockid_t thread_clock) {
  pthread_setname_np(pthread_self(), "pulse");
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  for (Work before; !stop.stop_requested();) {
    const Work work = work_so_far(thread_clock);
    if (work.of_thread != before.of_thread || work.disk_blocks != before.disk_blocks ||
        work.of_process > before.of_process + kMuchWork) {
      last_ = net::now();
    }
    before = work;
    stopped.wait_for(lock, stop, kPeriod, [] { return false; });
  }
}

}  // namespace tessera::server
