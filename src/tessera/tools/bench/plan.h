#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <stop_token>

#include "tessera/host/client/options.h"
#include "tessera/tickets/api/manifest.h"
#include "tessera/tools/check/exchange.h"
#include "tessera/tools/workload/workload.h"

namespace tessera::bench {

// With any URLs, the load goes through these gateways, and not through the library.
struct Gateways {
  std::vector<std::string> urls;
  bool shared = true;  // Otherwise each share has its own.
  std::string token;
  std::string trusted_file;    // For TLS. Empty: the system's certificates.
  bool by_group = false;       // Each gateway gets the calls of only some groups.
  size_t connections = 9'000;  // To each, at most. It takes 10,000 unless told otherwise.
  bool http2 = false;
  size_t batch_items = 0;  // At most. 0: every call goes alone.
  bool counted_keys = false;
};

// Everything about a run that is settled before it starts.
struct Plan {
  workload::Workload workload;
  double rate_per_s = 0;  // Over all shares.
  config::Cluster cluster;
  std::filesystem::path cluster_file;  // If set, the check also asks the groups that it has gained.
  config::Keys keys;
  Gateways gateways;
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

  // For a caller that strikes by itself.
  std::function<void(Instant)> on_start;     // It is told when the load will start,
  std::function<void(uint64_t)> on_answers;  // and then again and again how many have come.
  std::stop_token end_load;                  // Ends the load before the workload's duration.
  bool all_replicas_run = false;             // At the end, so each must be compared.

  [[nodiscard]] client::Options client_options(KeyKind role) const {
    return {.cluster = cluster, .keys = keys, .role = role};
  }
  [[nodiscard]] net::Loss loss() const {
    const workload::Network& network = workload.network;
    return {network.loss, network.loss_burst, network.shared_loss, network.duplicate};
  }
  [[nodiscard]] double peak_rate_per_s() const {
    return rate_per_s *
           std::ranges::max(workload.traffic.shape, {}, &workload::Pair::second).second;
  }
};

// Every event of a run has this one.
inline api::Manifest manifest_of(const workload::Inventory& inventory) {
  api::Manifest manifest =
      api::grid_manifest(inventory.seats() > 0 ? inventory.sections : 0, inventory.rows,
                         inventory.seats_per_row, inventory.standing);
  manifest.terms.max_per_buyer = inventory.max_per_buyer;
  manifest.terms.hold_ms = inventory.hold_ttl / 1ms;
  return manifest;
}

}  // namespace tessera::bench
