// tessera cluster up, tessera cluster down
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/founding_flags.h"
#include "tessera/frontends/gateway/gateway.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/config/text_file.h"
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
  std::optional<uint16_t> gateway_port;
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

// The ports to try, in turn. Callers know the gateway by its port, so the folder keeps one that was
// asked for.
std::vector<uint16_t> gateway_ports(const UpFlags& flags) {
  const fs::path file = fs::path(flags.folder) / "gateway.port";
  if (flags.gateway_port) config::replace_text(file, fmt::format("{}\n", *flags.gateway_port));
  if (!fs::exists(file)) return {gateway::kDefaultPort, 0};
  uint32_t port = 0;
  if (!absl::SimpleAtoi(config::read_text(file), &port) || port > UINT16_MAX)
    throw std::runtime_error(file.string() + " has no port; pass --gateway-port");
  return {static_cast<uint16_t>(port)};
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
  const std::vector<uint16_t> ports_of_gateway = gateway_ports(flags);
  const cluster::DetachedCluster processes(flags.folder);
  std::string url;
  try {
    start_replicas(processes, file, flags.allow_faults);
    url = processes.start_gateway(ports_of_gateway);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}\nTo stop those that started: tessera cluster down {}",
                                         error.what(), flags.folder));
  }
  if (flags.gateway_port.value_or(0) != 0 &&
      !url.ends_with(fmt::format(":{}", *flags.gateway_port)))
    fmt::print(stderr, "Warning: the gateway was running, and keeps its port until it stops.\n");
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
  start.add_option("--gateway-port", flags->gateway_port,
                   "Default: the last one given, else 8080 if it is free, else any");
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
