// tessera cluster up, tessera cluster down
#include <fmt/format.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/founding_flags.h"
#include "tessera/frontends/gateway/gateway.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/os/lock.h"
#include "tessera/tools/cluster/detached.h"
#include "tessera/tools/cluster/founding.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera::cli {
namespace {

namespace fs = std::filesystem;

// A replica lays out its log and warms its memory at start, and here they all share one machine.
constexpr Settings kLocalSettings{.warm_bytes = 0, .priority = 0, .log_bytes = 64 * kMiB};

struct UpFlags {
  std::string folder = kDefaultFolder;
  FoundingFlags founding;
  bool allow_faults = false;
  std::vector<uint16_t> gateway_ports{gateway::kDefaultPort, 0};
};

void up(const UpFlags& flags, bool describes_cluster) {
  const fs::path file = config::cluster_file_in(flags.folder);
  fs::create_directories(flags.folder);
  const os::Descriptor lock = os::lock_folder(flags.folder);
  cluster::PortLeases ports(file);
  if (!fs::exists(file)) {
    cluster::found_cluster(file, ports.lease_groups(flags.founding.groups, flags.founding.replicas),
                           flags.founding.applied_to(kLocalSettings), flags.founding.format);
  } else if (describes_cluster) {
    throw std::runtime_error(fmt::format(
        "{} exists; --groups, --replicas and --set are for a new cluster only", file.string()));
  }
  const cluster::DetachedCluster processes(flags.folder);
  std::string url;
  try {
    processes.start_replicas(flags.allow_faults);
    url = processes.start_gateway(flags.gateway_ports);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}\nTo stop those that started: tessera cluster down {}",
                                         error.what(), flags.folder));
  }
  fmt::print("The cluster in {} is ready.\n", flags.folder);
  fmt::print("Its gateway and seat map are at {}, with tokens in {}.\n", url,
             (config::default_key_folder(file) / "*.token").string());
}

void down(const std::string& folder) {
  if (!fs::exists(config::cluster_file_in(folder))) {
    throw std::runtime_error("there is no cluster in " + folder);
  }
  const os::Descriptor lock = os::lock_folder(folder);
  fmt::print("Stopped {} processes. The data stays in {}.\n",
             cluster::DetachedCluster(folder).stop_all(), folder);
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  const auto flags = std::make_shared<UpFlags>();
  CLI::App& command = *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  command.require_subcommand(1);

  CLI::App& start = *command.add_subcommand("up", "Found it if need be, and start its processes");
  start.add_option("folder", flags->folder, "Its folder")->capture_default_str();
  flags->founding.add_to(start);
  start.add_flag("--allow-faults", flags->allow_faults, "For tests: accept injected faults");
  start.add_option("--gateway-port", flags->gateway_ports, "Default: 8080 if it is free, else any")
      ->expected(1)
      ->allow_extra_args(false);
  start.callback([flags, &start] {
    up(*flags, start.count("--groups") + start.count("--replicas") + start.count("--set") > 0);
  });

  CLI::App& stop = *command.add_subcommand("down", "Stop its processes, and keep its data");
  stop.add_option("folder", flags->folder, "Its folder")->capture_default_str();
  stop.callback([flags] { down(flags->folder); });
}

}  // namespace tessera::cli
