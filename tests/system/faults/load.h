#pragma once

#include <atomic>
#include <future>

#include "tessera/tools/bench/run.h"

namespace tessera::faults {

struct LoadOptions {
  double rate_per_s = 2000;
  // To the workload in load.cpp, as for `tessera bench --set`.
  std::vector<std::string> changes;
};

// The benchmark's load and check, running in the background for as long as a test needs.
class Load {
 public:
  // Returns once it has run for 300 ms, and has a tenth of a second's answers.
  Load(const config::Cluster& cluster, const config::Keys& keys, const LoadOptions& options);
  ~Load() { end_.request_stop(); }

  // In the time of the results' tally.
  [[nodiscard]] Duration elapsed() const;
  // Ends the load, settles unknown outcomes, reads every order back, checks the record, and
  // compares the replicas' states.
  bench::Results finish();

 private:
  std::stop_source end_;
  bench::Plan plan_;
  std::promise<Instant> started_;
  Instant start_;
  std::atomic<uint64_t> answers_ = 0;
  std::future<bench::Results> results_;
};

}  // namespace tessera::faults
