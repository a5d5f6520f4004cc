#include "tessera/tools/bench/testbed.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "tessera/host/net/poll.h"

namespace tessera::bench {
namespace {

constexpr std::array kStopSignals = {SIGINT, SIGTERM, SIGHUP};
constexpr uint64_t kLeastBudgetBytes = 16 * kMiB;
// Laying out more log than this would take longer than most runs.
constexpr uint64_t kMaxAllLogBytes = 25 * 1024 * kMiB;
constexpr Duration kLongestWarming = 20s;
// Twice the usual payload, as if a replica kept every request in memory.
constexpr double kWarmBytesPerRequest = 2 * kKiB;

std::atomic<int> caught_signal = 0;

const net::Wakeup& signal_wakeup() {
  static const net::Wakeup wakeup;
  return wakeup;
}

void on_signal(int signal) {
  caught_signal = signal;
  signal_wakeup().signal();
}

// Replicas serve while they still touch their memory, but a sale would not open on them so soon.
void wait_until_warm(admin::Client& admin, size_t warm_bytes) {
  const auto warm = [&](const admin::Answered<admin::Status>& status) {
    return status.value && status.value->host.peak_memory_bytes >= warm_bytes;
  };
  const Instant give_up = net::now() + kLongestWarming;
  while (warm_bytes > 0 && net::now() < give_up &&
         !std::ranges::all_of(admin.call_all(admin.all_targets(), admin::GetStatus{}), warm)) {
    std::this_thread::sleep_for(100ms);
  }
}

void lower(size_t& budget, uint64_t room_bytes) {
  budget = std::min(budget, std::max(kLeastBudgetBytes, std::bit_floor(room_bytes)));
}

}  // namespace

void fit_settings(Settings& settings, size_t replicas, double requests, uint64_t free_disk_bytes,
                  uint64_t memory_bytes) {
  lower(settings.log_bytes, std::min(free_disk_bytes / 2, kMaxAllLogBytes) / replicas);
  lower(settings.retained_bytes, memory_bytes / 8 / replicas);
  const size_t affordable = std::min<size_t>(Settings{}.warm_bytes, memory_bytes / 6 / replicas);
  const auto warm_bytes =
      static_cast<size_t>(std::min<double>(affordable, requests * kWarmBytesPerRequest));
  // A little would only waste huge pages.
  settings.warm_bytes = warm_bytes < 512 * kMiB ? 0 : warm_bytes;
  settings.priority = 0;
  lower(settings.pool_bytes, memory_bytes / 4 / replicas);
}

// A thread does the cleaning, so that it happens whatever the rest of the program is waiting for.
class Testbed::SignalWatch {
 public:
  explicit SignalWatch(Testbed& testbed) {
    signal_wakeup().clear();
    for (size_t i = 0; i < kStopSignals.size(); ++i) {
      before_[i] = std::signal(kStopSignals[i], on_signal);
    }
    thread_ = std::jthread([&testbed](const std::stop_token& stop) {
      while (caught_signal == 0 && !stop.stop_requested()) {
        net::wait_readable(signal_wakeup().fd(), kNever);
      }
      if (caught_signal == 0) return;
      const std::lock_guard lock(testbed.mutex_);
      testbed.cluster_.reset();
      fmt::print(stderr, "\nInterrupted. The cluster and its files are gone.\n");
      std::_Exit(128 + caught_signal);
    });
  }

  ~SignalWatch() {
    for (size_t i = 0; i < kStopSignals.size(); ++i) std::signal(kStopSignals[i], before_[i]);
    thread_.request_stop();
    signal_wakeup().signal();
  }

 private:
  std::array<void (*)(int), kStopSignals.size()> before_{};
  std::jthread thread_;
};

Testbed::Testbed(const cluster::LocalOptions& options)
    : watch_(std::make_unique<SignalWatch>(*this)) {
  const std::lock_guard lock(mutex_);
  auto cluster = std::make_unique<cluster::LocalCluster>(options);
  cluster->wait_ready();
  wait_until_warm(cluster->admin(), options.settings.warm_bytes);
  cluster_ = std::move(cluster);
}

Testbed::~Testbed() {
  const std::lock_guard lock(mutex_);
  cluster_.reset();
}

}  // namespace tessera::bench
