#include "system/faults/load.h"

#include <thread>

#include "tessera/host/net/poll.h"
#include "tessera/tools/workload/parse.h"

namespace tessera::faults {
namespace {

// Buyers compete for the same seats, holds expire, and old IDs come back from other clients.
constexpr std::string_view kWorkload = R"(
name = "fault test"
seed = 1
duration_s = 500
users = 100_000
clients = 4
mix = { hold_best = 0.5, hold_seats = 0.3, read_availability = 0.1, read_order = 0.1 }
network = { loss = 0.01, duplicate = 0.001, max_datagram_bytes = 1472 }

[inventory]
events = 10
sections = 10
rows = 40
seats_per_row = 25
max_per_buyer = 8
hold_ttl_s = 2
forecast_error = 0.2

[traffic]
event_zipf = 0.8
section_zipf = 1.0
party_size = [[1, 0.3], [2, 0.5], [4, 0.2]]
payload_bytes = [[1000, 1.0]]
repeat_share = 0.05
repeat_after_ms = [0, 10000]
repeat_altered_share = 0.2

[after_hold]
purchase = 0.4
release = 0.4
abandon = 0.2
think_ms = [10, 300]
refund_share = 0.1
)";

}  // namespace

Load::Load(const config::Cluster& cluster, const config::Keys& keys, const LoadOptions& options)
    : plan_{.workload = workload::parse_workload(kWorkload, options.changes),
            .rate_per_s = options.rate_per_s,
            .cluster = cluster,
            .keys = keys,
            .spool = {.memory_bytes = 16 * kMiB},
            .on_start = [this](Instant start) { started_.set_value(start); },
            .on_answers = [this](uint64_t count) { answers_ = count; },
            .end_load = end_.get_token(),
            .all_replicas_run = true} {
  std::future<Instant> start = started_.get_future();
  results_ = std::async(std::launch::async, [this] { return bench::run(plan_, nullptr); });
  while (start.wait_for(20ms) != std::future_status::ready) {
    if (results_.wait_for(0s) == std::future_status::ready) results_.get();  // It has thrown.
  }
  start_ = start.get();
  std::this_thread::sleep_for(start_ + 300ms - net::now());
  // Under a sanitizer the clients can take longer than that to begin.
  while (answers_ < options.rate_per_s / 10) {
    if (elapsed() > 30s) {
      end_.request_stop();
      throw std::runtime_error("the load got only " + std::to_string(answers_) + " answers");
    }
    std::this_thread::sleep_for(3ms);
  }
}

Duration Load::elapsed() const { return net::now() - start_; }

bench::Results Load::finish() {
  end_.request_stop();
  return results_.get();
}

}  // namespace tessera::faults
