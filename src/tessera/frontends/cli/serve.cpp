// tessera serve
#include "tessera/frontends/cli/serve.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "tessera/base/last_words.h"
#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/heap.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/os/memory.h"
#include "tessera/host/os/path.h"
#include "tessera/host/server/server.h"
#include "tessera/host/storage/identity.h"
#include "tessera/host/storage/real_disk.h"

namespace tessera::cli {
namespace {

namespace fs = std::filesystem;

struct ServeFlags {
  ClusterFlags cluster;
  size_t group = 0;
  size_t replica = 0;
  std::string data;
  std::string marks;
  std::string name;
  std::string listen;
  std::string http = "127.0.0.1";
  bool without_vmclock = false;
  bool allow_faults = false;
  bool hold_unsynced_writes = false;
  uint32_t sync_delay_ms = 0;

  void add_replica_to(CLI::App& command) {
    cluster.add_to(command);
    command.add_option("-g,--group", group, "Its group, from 0")->required();
    command.add_option("-r,--replica", replica, "Its place in the group, from 0")->required();
    command
        .add_option("--data", data, "Its data directory (default: gG-rR, beside the cluster file)")
        ->envname("TESSERA_DATA");
    command
        .add_option("--marks", marks,
                    "A folder that is never rolled back with the data (default: where the mark "
                    "is, or else this machine's state directory)")
        ->take_last();  // The packaged unit gives one before the operator's flags.
  }
};

Address with_default_port(const std::string& text, uint16_t port) {
  const bool has_port = text.find(':') != std::string::npos;
  return config::parse_address(has_port ? text : fmt::format("{}:{}", text, port));
}

server::Options options_from(const ServeFlags& flags) {
  server::Options options{
      .cluster = config::load_cluster(flags.cluster.file),
      .cluster_file = fs::absolute(flags.cluster.file),
      .keys = config::load_keys(flags.cluster.key_folder(), config::Holder::kReplica),
      .without_vmclock = flags.without_vmclock,
      .allow_faults = flags.allow_faults,
      .hold_unsynced_writes = flags.hold_unsynced_writes,
      .sync_delay = flags.sync_delay_ms * 1ms};
  if (!flags.name.empty()) {
    config::name_of(options.cluster, flags.group, flags.replica);
    options.cluster.groups[flags.group].names[flags.replica] = flags.name;
    config::validate(options.cluster);
  }
  options.port =
      config::parse_name(config::name_of(options.cluster, flags.group, flags.replica)).port;
  options.group = flags.group;
  options.replica = flags.replica;
  options.data_folder =
      os::plain(flags.data.empty() ? config::default_data_folder(flags.cluster.file, options.group,
                                                                 options.replica)
                                   : fs::path(flags.data));
  if (!flags.marks.empty()) options.marks_folder = os::plain(flags.marks);
  if (!flags.listen.empty()) {
    const Address listen = with_default_port(flags.listen, options.port);
    options.listen_ip = listen.ip;
    options.port = listen.port;
  }
  if (flags.http != "off") {
    options.http = with_default_port(flags.http, config::http_port_of({.port = options.port}));
  }
  return options;
}

// The defaults suit 4 GiB and more. What the cluster file sets is left alone.
void fit_to_memory(Settings& settings) {
  for (const auto budget : {&Settings::pool_bytes, &Settings::retained_bytes}) {
    if (settings.*budget != Settings{}.*budget) continue;
    settings.*budget = std::clamp(os::usable_memory_bytes() / 16, 16 * kMiB, settings.*budget);
  }
}

}  // namespace

void lend(const ClusterFlags& cluster, const std::string& data, const std::string& marks,
          const std::string& name, const std::string& listen, const admin::Build& build) {
  storage::RealDisk disk;
  const std::optional<storage::Identity> identity =
      storage::read_any_identity(disk, os::plain(data));
  if (!identity) {
    throw std::runtime_error(
        fmt::format("{} is not a replica's data directory: it has no intact identity file", data));
  }
  // That user could then read neither the fence nor the identity.
  struct stat status {};
  if (geteuid() == 0 && stat(storage::identity_file(data).c_str(), &status) == 0 &&
      status.st_uid != 0) {
    throw std::runtime_error(fmt::format(
        "{0} belongs to user {1}, and must be lent as the replica's user: use sudo -u '#{1}'", data,
        status.st_uid));
  }
  server::Options options = options_from({.cluster = cluster,
                                          .group = identity->owner.group,
                                          .replica = identity->owner.replica,
                                          .data = data,
                                          .marks = marks,
                                          .name = name,
                                          .listen = listen,
                                          .http = "off"});
  options.build = build;
  server::lend(options);
}

void add_serve(CLI::App& app, const admin::Build& build) {
  const auto flags = std::make_shared<ServeFlags>();
  CLI::App& command = *app.add_subcommand("serve", "Run one replica");
  flags->add_replica_to(command);
  command.add_option("--name", flags->name,
                     "Its HOST:PORT, on a new machine that the cluster file does not list yet");
  command.add_option("--listen", flags->listen,
                     "HOST[:PORT] to bind (default: where its name in the cluster file leads)");
  command.add_option(
      "--http", flags->http,
      "HOST[:PORT] for metrics and health, or off (default: 127.0.0.1, its port + 2)");
  command.add_flag("--without-vmclock", flags->without_vmclock,
                   "Run even if /dev/vmclock0 is there but cannot be read");
  command.add_flag("--allow-faults", flags->allow_faults, "For tests: accept injected faults");
  command.add_flag("--hold-unsynced-writes", flags->hold_unsynced_writes,
                   "For tests: make a kill lose what a power cut could");
  command
      .add_option("--sync-delay-ms", flags->sync_delay_ms,
                  "For tests: start with every sync delayed")
      ->needs("--allow-faults");
  command.callback([flags, build] {
    server::Options options = options_from(*flags);
    options.build = build;
    fit_to_memory(options.cluster.settings);
    const std::jthread warmer = warm_heap(options.cluster.settings.warm_bytes, Warming::kStayAhead);
    try {
      server::serve(options);
    } catch (...) {
      end_soon(Exit::kWithOne);
      throw;
    }
  });
}

}  // namespace tessera::cli
