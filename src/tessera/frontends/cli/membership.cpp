// tessera hand-over, tessera replace
#include <fmt/format.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/init.h"
#include "tessera/frontends/cli/replacements.h"
#include "tessera/host/admin/procedures.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/config/zones.h"

namespace tessera::cli {
namespace {

constexpr Duration kPatience = 10s;

struct MemberFlags {
  ClusterFlags cluster;
  GroupId group = 0;
  std::optional<size_t> replica;
  std::string address;

  // Checks the group and the replica against the cluster file.
  [[nodiscard]] admin::Client connect() const {
    const config::Cluster file = config::load_cluster(cluster.file);
    config::name_of(file, group, replica.value_or(0));
    return {file, config::load_keys(cluster.key_folder(), config::Holder::kOperator)};
  }
};

void hand_over(const MemberFlags& flags) {
  admin::Client client = flags.connect();
  const admin::Target leader =
      admin::hand_over(client, flags.group, flags.replica.value_or(kNoReplica), kPatience);
  fmt::print("Replica {} leads group {}.\n", leader.replica, leader.group);
}

void replace(const MemberFlags& flags) {
  admin::Client client = flags.connect();
  const admin::Target place{flags.group, static_cast<ReplicaId>(flags.replica.value_or(0))};
  const auto rename = [&](config::Cluster& cluster) {
    config::name_of(cluster, place.group, place.replica);
    config::Group& group = cluster.groups[place.group];
    std::vector<std::string> entries = config::entries_of(group);
    entries[place.replica] = flags.address;
    group = config::group_of(std::move(entries));
    // Only its own zone, so that a group which is badly spread can be mended step by step.
    if (!group.zones.empty()) config::require_minority_in(group.zones[place.replica], group);
  };
  record_missed_replacements(flags.cluster);
  client::Client asker(
      client::load_options(flags.cluster.file, KeyKind::kOperator, flags.cluster.key_folder()));
  // A bad address, or a file that cannot be written, must show before the group has changed.
  config::edit_cluster(flags.cluster.file, [&](config::Cluster trial) {
    rename(trial);
    config::validate(trial);
    client::require_every_group_heard_of(asker, trial);  // It is to be given to every host.
  });
  admin::replace(client, place, config::group_of({flags.address}).names[0], kPatience);
  const config::Cluster changed = config::edit_cluster(flags.cluster.file, rename);
  fmt::print(
      "Replica {0} of group {1} is now at {2}, and {3} says so.\n"
      "Give that file to every host. Start the new machine with an empty data directory:\n"
      "  tessera serve -c {3} -g {1} -r {0}\n",
      place.replica, place.group, flags.address, flags.cluster.file);
  warn_of_unresolved(changed);
  warn_of_one_host(changed.groups[place.group]);
}

}  // namespace

void add_membership_commands(CLI::App& app) {
  const auto flags = std::make_shared<MemberFlags>();

  CLI::App& pass = *app.add_subcommand("hand-over", "Move a group's leadership");
  flags->cluster.add_to(pass);
  pass.add_option("-g,--group", flags->group, "The group")->required();
  pass.add_option("--to", flags->replica, "The new leader (default: the best follower)");
  pass.callback([flags] { hand_over(*flags); });

  CLI::App& move = *app.add_subcommand("replace", "Move a replica's place to a new machine");
  flags->cluster.add_to(move);
  move.add_option("-g,--group", flags->group, "The group")->required();
  move.add_option("-r,--replica", flags->replica, "The place in the group")->required();
  move.add_option("address", flags->address, "The new machine, as HOST:PORT[@ZONE]")->required();
  move.callback([flags] { replace(*flags); });
}

}  // namespace tessera::cli
