#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "tessera/check/exchange.h"
#include "tessera/client/options.h"
#include "tessera/workload/workload.h"

namespace tessera::bench {

// Everything about a run that is settled before it starts.
struct Plan {
  workload::Workload workload;
  double rate_per_s = 0;  // Over all shares.
  config::Cluster cluster;
  config::Keys keys;
  check::ExchangeOptions share;
  std::optional<UnixMs> start_at;
  uint32_t threads = 0;  // 0: chosen from the rate.
  Duration timeout = 5s;
  // How long the steps before and after the load wait for a cluster that makes no progress.
  Duration patience = 60s;
  check::SpoolOptions spool;
  // Holds a fault back until its group could spare the victim.
  bool spare_a_majority = false;
  bool show_progress = false;
  // For a caller that strikes by itself. The first is told when the load will start, and the second
  // ends the load before the workload's duration.
  std::function<void(Instant)> on_start;
  std::stop_token end_load;

  [[nodiscard]] client::Options client_options(KeyKind role) const {
    return {.cluster = cluster, .keys = keys, .role = role};
  }
};

}  // namespace tessera::bench
