#include "tessera/host/server/stop_meter.h"

#include <pthread.h>

#include <random>
#include <utility>

#include "tessera/host/os/clock.h"
#include "tessera/host/os/random.h"

namespace tessera::server {
namespace {

constexpr Duration kSamplingLasts = 5s;
// Fifty samples a second give the share of the last five seconds to within about ten points.
constexpr Duration kMeanNap = 20ms;
// A kernel with a free processor wakes a thread in a tenth of this.
constexpr Duration kLate = 1ms;

}  // namespace

StopMeter::StopMeter() : thread_([this](const std::stop_token& stop) { sample(stop); }) {}

void StopMeter::keep_sampling() {
  const std::lock_guard lock(mutex_);
  const Instant now = os::now();
  if (std::exchange(until_, now + kSamplingLasts) <= now) changed_.notify_one();
}

void StopMeter::sample(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "stop-meter");
  std::minstd_rand random(os::draw());
  std::exponential_distribution<double> nap_us(1.0 / kMeanNap.count());
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return os::now() < until_; }) &&
         !stop.stop_requested()) {
    const Instant due = os::now() + Duration(static_cast<int64_t>(nap_us(random)));
    changed_.wait_until(lock, stop, due, [] { return false; });
    const Duration late = os::now() - due;
    if (late > kLate) stopped_ = stopped() + kMeanNap + late;
  }
}

}  // namespace tessera::server
