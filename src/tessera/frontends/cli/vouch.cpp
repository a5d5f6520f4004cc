// tessera vouch
#include <fmt/format.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/host/admin/procedures.h"

namespace tessera::cli {
namespace {

struct VouchFlags {
  ClusterFlags cluster;
  size_t group = 0;
  std::vector<size_t> replicas;
  bool yes = false;
};

void vouch(const VouchFlags& flags) {
  const config::Cluster cluster = config::load_cluster(flags.cluster.file);
  for (const size_t replica : flags.replicas) config::name_of(cluster, flags.group, replica);
  if (!flags.yes) {
    throw std::runtime_error(
        "if a machine was restored from a snapshot, this can lose confirmed purchases and sell "
        "their seats again. Add --yes if you are sure that it only rebooted");
  }
  admin::Client client(cluster,
                       config::load_keys(flags.cluster.key_folder(), config::Holder::kOperator));
  for (const size_t replica : flags.replicas) {
    const admin::Target target{static_cast<GroupId>(flags.group), static_cast<ReplicaId>(replica)};
    const bool was_waiting = admin::vouch(client, target);
    fmt::print("{} {}.\n", config::replica_name(target.group, target.replica),
               was_waiting ? "no longer waits for witnesses" : "needs no vouching");
  }
}

// Scripts may still have these, and must learn what has taken their place.
void refuse_what_is_gone(CLI::App& app, CLI::App& command) {
  static constexpr const char* kMoves =
      "To move replicas, use `tessera replace`. For a group that has lost its majority, or whose "
      "files were copied, use `tessera recover`";
  const auto refuse = [&command](const std::string& flag, const std::string& instead) {
    const auto fail = [flag, instead](const auto& /*values*/) -> bool {
      throw std::runtime_error(fmt::format("vouch no longer takes {}. {}", flag, instead));
    };
    command.add_option(flag, CLI::callback_t(fail))->expected(0, 1)->group("");
  };
  for (const char* flag : {"--vacated", "--accept-loss", "--stopped-groups"}) refuse(flag, kMoves);
  for (const char* flag : {"--data", "--marks", "--stopped"}) {
    refuse(flag, fmt::format("After a reboot, start the replica and vouch for it while it runs, "
                             "from any host. {}",
                             kMoves));
  }
  app.add_subcommand("vacate")->group("")->prefix_command()->callback(
      [] { throw std::runtime_error(fmt::format("vacate is gone. {}", kMoves)); });
}

}  // namespace

void add_vouch(CLI::App& app) {
  const auto flags = std::make_shared<VouchFlags>();
  CLI::App& command = *app.add_subcommand(
      "vouch", "End a running replica's wait for witnesses: its machine only rebooted");
  flags->cluster.add_to(command);
  command.add_option("-g,--group", flags->group, "The group")->required();
  command.add_option("-r,--replica", flags->replicas, "Its place, or several, as 0,1,2")
      ->required()
      ->delimiter(',');
  command.add_flag("--yes", flags->yes, "Confirm that its disk was neither restored nor moved");
  command.callback([flags] { vouch(*flags); });
  refuse_what_is_gone(app, command);
}

}  // namespace tessera::cli
