#include "tessera/tools/bench/stutter.h"

#include "tessera/host/net/poll.h"
#include "tessera/tools/bench/replicas.h"
#include "tessera/tools/workload/random.h"

namespace tessera::bench {

std::jthread stutter(Testbed& testbed, admin::Target victim, const workload::Fault& fault,
                     uint64_t seed) {
  return std::jthread([&testbed, victim, fault, seed](const std::stop_token& stop) {
    net::sharpen_timers();
    workload::Random random(seed, uint64_t{victim.group} * kMaxReplicas + victim.replica);
    const double mean_stop_s = workload::seconds_of(fault.stops.low + fault.stops.high) / 2;
    const double mean_run_s = mean_stop_s * (1 - fault.share) / fault.share;
    for (bool goes_on = true; goes_on;) {
      testbed.with([&](auto& cluster) { cluster.pause(victim); });
      goes_on = sleep_until(net::now() + random.within(fault.stops), stop);
      testbed.with([&](auto& cluster) { cluster.resume(victim); });
      const Duration runs = workload::from_seconds(mean_run_s * (0.5 + random.unit()));
      goes_on = goes_on && sleep_until(net::now() + runs, stop);
    }
  });
}

}  // namespace tessera::bench
