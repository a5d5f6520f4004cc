#pragma once

#include <mutex>

#include "tessera/tools/cluster/local.h"

namespace tessera::bench {

// Lowers the log and memory budgets until this many replicas fit the machine, and has each warm no
// more memory than a run that sends its group so many `requests` could use.
void fit_settings(Settings& settings, size_t replicas, double requests, uint64_t free_disk_bytes,
                  uint64_t memory_bytes);

// A local cluster for one run. Its processes and files go when it does, and also on SIGINT, SIGTERM
// or SIGHUP, which then end the program. A program has at most one at a time.
class Testbed {
 public:
  // Blocks until every replica is ready.
  explicit Testbed(const cluster::LocalOptions& options);
  ~Testbed();

  // Any thread may call it.
  template <class Use>
  auto with(Use use) {
    const std::lock_guard lock(mutex_);
    return use(*cluster_);
  }

 private:
  class SignalWatch;

  std::mutex mutex_;
  std::unique_ptr<cluster::LocalCluster> cluster_;
  std::unique_ptr<SignalWatch> watch_;
};

}  // namespace tessera::bench
