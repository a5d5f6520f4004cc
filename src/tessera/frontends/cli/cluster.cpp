// tessera cluster up, tessera cluster down
#include <fmt/format.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/founding_flags.h"
#include "tessera/frontends/gateway/gateway.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/os/lock.h"
#include "tessera/tools/cluster/detached.h"
#include "tessera/tools/cluster/founding.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera::cli {
namespace {

namespace fs = std::filesystem;

struct UpFlags {
  std::string folder = kDefaultFolder;
  FoundingFlags founding;
  bool allow_faults = false;
  std::vector<uint16_t> gateway_ports{gateway::kDefaultPort, 0};
};

// A retirement that was cut short may have deleted a group's files, and left it in the cluster
// file.
void start_replicas(const cluster::DetachedCluster& processes, const fs::path& file,
                    bool allow_faults) {
  try {
    processes.start_replicas(allow_faults);
  } catch (const std::runtime_error&) {
    const client::Options options = client::load_options(file, KeyKind::kOperator);
    const client::Reply reply = client::Client(options).call(
        {.command = api::ReadGroup{}, .timeout = client::kBriefTimeout});
    const auto* info = reply.get<api::GroupInfo>();
    std::vector<GroupId> retired =
        info != nullptr ? info->roster.inherited : std::vector<GroupId>();
    std::erase_if(retired, [&groups = options.cluster.groups](GroupId group) {
      return group >= groups.size() || groups[group].retired;
    });
    if (retired.empty()) throw;
    processes.start_replicas(allow_faults, retired);
    for (const GroupId group : retired)
      fmt::print(stderr,
                 "Warning: group {0} has retired. To finish that: tessera group retire {0}\n",
                 group);
  }
}

void up(const UpFlags& flags, bool describes_cluster) {
  const fs::path file = config::cluster_file_in(flags.folder);
  fs::create_directories(flags.folder);
  const os::Descriptor lock = os::lock_folder(flags.folder);
  cluster::PortLeases ports(file, flags.founding.ports);
  if (!fs::exists(file)) {
    cluster::found_cluster(file, ports.lease_groups(flags.founding.groups, flags.founding.replicas),
                           flags.founding.applied_to(kLocalSettings), flags.founding.format);
  } else if (describes_cluster) {
    throw std::runtime_error(
        fmt::format("{} exists; --groups, --replicas, --ports and --set are for a new cluster only",
                    file.string()));
  }
  const cluster::DetachedCluster processes(flags.folder);
  std::string url;
  try {
    start_replicas(processes, file, flags.allow_faults);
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
    up(*flags, start.count("--groups") + start.count("--replicas") + start.count("--ports") +
                       start.count("--set") >
                   0);
  });

  CLI::App& stop = *command.add_subcommand("down", "Stop its processes, and keep its data");
  stop.add_option("folder", flags->folder, "Its folder")->capture_default_str();
  stop.callback([flags] { down(flags->folder); });
}

}  // namespace tessera::cli
