#pragma once

#include <CLI/CLI.hpp>

#include "tessera/host/config/cluster.h"
#include "tessera/host/config/settings.h"
#include "tessera/replication/wire/request.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera::cli {

// A replica lays out its log and warms its memory at start, and a local cluster's share a machine.
constexpr Settings kLocalSettings{.warm_bytes = 0, .priority = 0, .log_bytes = 64 * kMiB};

// The flags that describe a new cluster on this machine.
struct FoundingFlags {
  size_t groups = 1;
  size_t replicas = 5;
  std::vector<std::string> assignments;
  unsigned format = kLogFormat;
  cluster::PortLeases::Range ports = cluster::PortLeases::kUsualRange;

  void add_to(CLI::App& command) {
    command.add_option("--groups", groups, "Groups on this machine's loopback")
        ->check(CLI::Range(size_t{1}, config::kMaxGroups))
        ->capture_default_str();
    command.add_option("--replicas", replicas, "Replicas in each of them")
        ->check(CLI::IsMember({1, 3, 5, 7}))
        ->capture_default_str();
    command.add_option("--ports", ports, "The range that their ports come from")
        ->type_name("FIRST-LAST")
        ->delimiter('-')
        ->default_str("10000-31999");
    command.add_option("--set", assignments, "A setting, as KEY=VALUE")->allow_extra_args(false);
    command
        .add_option("--log-format", format,
                    "Start in an earlier release's format, to rehearse an upgrade")
        ->check(CLI::Range(unsigned{kOldestFormat}, unsigned{kLogFormat}))
        ->capture_default_str();
  }

  [[nodiscard]] Settings applied_to(Settings settings) const {
    for (const std::string& assignment : assignments) config::assign(settings, assignment);
    return settings;
  }
};

}  // namespace tessera::cli
