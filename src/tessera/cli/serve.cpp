// tessera serve, tessera vouch
#include <fmt/format.h>

#include "tessera/admin/client.h"
#include "tessera/cli/cluster_flags.h"
#include "tessera/cli/commands.h"
#include "tessera/cli/heap.h"
#include "tessera/config/address.h"
#include "tessera/config/layout.h"
#include "tessera/os/path.h"
#include "tessera/server/server.h"

namespace tessera::cli {
namespace {

namespace fs = std::filesystem;

struct ServeFlags {
  ClusterFlags cluster;
  size_t group = 0;
  size_t replica = 0;
  std::string data;
  std::string marks;
  std::string listen;
  std::string http = "127.0.0.1";
  bool allow_faults = false;
  bool hold_unsynced_writes = false;

  void add_replica_to(CLI::App& command) {
    cluster.add_to(command);
    command.add_option("-g,--group", group, "Its group, from 0")->required();
    command.add_option("-r,--replica", replica, "Its place in the group, from 0")->required();
    command.add_option("--data", data,
                       "Its data directory (default: gG-rR, beside the cluster file)");
    command.add_option("--marks", marks,
                       "A folder that is never rolled back with the data (default: where the mark "
                       "is, or else this machine's state directory)");
  }
};

Address with_default_port(const std::string& text, uint16_t port) {
  const bool has_port = text.find(':') != std::string::npos;
  return config::parse_address(has_port ? text : fmt::format("{}:{}", text, port));
}

server::Options options_from(const ServeFlags& flags) {
  server::Options options{
      .cluster = config::load_cluster(flags.cluster.file),
      .keys = config::load_keys(flags.cluster.key_folder(), config::Holder::kReplica),
      .allow_faults = flags.allow_faults,
      .hold_unsynced_writes = flags.hold_unsynced_writes};
  config::address_of(options.cluster, flags.group, flags.replica);
  options.group = flags.group;
  options.replica = flags.replica;
  options.data_folder =
      os::plain(flags.data.empty() ? config::default_data_folder(flags.cluster.file, options.group,
                                                                 options.replica)
                                   : fs::path(flags.data));
  if (!flags.marks.empty()) options.marks_folder = os::plain(flags.marks);
  options.listen = flags.listen.empty() ? options.address()
                                        : with_default_port(flags.listen, options.address().port);
  if (flags.http != "off") {
    options.http = with_default_port(flags.http, config::http_port_of(options.listen));
  }
  return options;
}

void vouch(const ServeFlags& flags, bool confirmed) {
  const server::Options options = options_from(flags);
  if (!confirmed) {
    throw std::runtime_error(
        "if these files are not the replica's newest, confirmed purchases can be lost and their "
        "seats sold again; add --yes if you are sure");
  }
  if (admin::Client(options.cluster, options.keys).find_leader(options.group)) {
    throw std::runtime_error("the group has a leader, so just start the replica: it will catch up");
  }
  const Index highest = server::vouch(options);
  fmt::print("{} will vote from its next start. Its log reaches index {}.\n",
             config::replica_name(options.group, options.replica), number(highest));
}

}  // namespace

void add_vouch(CLI::App& app) {
  const auto flags = std::make_shared<ServeFlags>();
  CLI::App& command = *app.add_subcommand(
      "vouch", "Declare that a stopped replica's moved or unused files are its newest");
  flags->add_replica_to(command);
  const CLI::Option* yes =
      command.add_flag("--yes")->description("Confirm that no newer files ever existed");
  command.callback([flags, yes] { vouch(*flags, yes->count() > 0); });
}

void add_serve(CLI::App& app) {
  const auto flags = std::make_shared<ServeFlags>();
  CLI::App& command = *app.add_subcommand("serve", "Run one replica");
  flags->add_replica_to(command);
  command.add_option("--listen", flags->listen,
                     "HOST[:PORT] to bind (default: its address in the cluster file)");
  command.add_option(
      "--http", flags->http,
      "HOST[:PORT] for metrics and health, or off (default: 127.0.0.1, its port + 2)");
  command.add_flag("--allow-faults", flags->allow_faults, "For tests: accept injected faults");
  command.add_flag("--hold-unsynced-writes", flags->hold_unsynced_writes,
                   "For tests: make a kill lose what a power cut could");
  command.callback([flags] {
    const server::Options options = options_from(*flags);
    const std::jthread warmer = warm_heap(options.cluster.settings.warm_bytes, Warming::kStayAhead);
    server::serve(options);
  });
}

}  // namespace tessera::cli
