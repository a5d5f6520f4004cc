// tessera hand-over, tessera replace
#include <fmt/format.h>

#include <charconv>
#include <map>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/init.h"
#include "tessera/frontends/cli/replacements.h"
#include "tessera/host/admin/procedures.h"
#include "tessera/host/admin/replacing.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/config/zones.h"

namespace tessera::cli {
namespace {

constexpr Duration kPatience = 10s;

struct MemberFlags {
  ClusterFlags cluster;
  GroupId group = 0;
  std::optional<size_t> replica;
  std::vector<std::string> addresses;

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

// From "PLACE=ADDRESS", or from the one address that goes with --replica.
std::map<size_t, std::string> entries_by_place(const MemberFlags& flags) {
  std::map<size_t, std::string> entries;
  if (flags.replica && flags.addresses.size() == 1 &&
      flags.addresses[0].find('=') == std::string::npos) {
    return {{*flags.replica, flags.addresses[0]}};
  }
  for (const std::string& word : flags.addresses) {
    size_t place = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), place);
    if (flags.replica || error != std::errc() || *end != '=') {
      throw std::runtime_error(
          "give each new machine as PLACE=HOST:PORT, or just one as --replica PLACE HOST:PORT");
    }
    if (!entries.emplace(place, end + 1).second) {
      throw std::runtime_error(fmt::format("place {} is given twice", place));
    }
  }
  return entries;
}

void set_entries(config::Cluster& cluster, GroupId id,
                 const std::map<size_t, std::string>& changed) {
  std::vector<std::string> entries = config::entries_of(cluster.groups.at(id));
  for (const auto& [place, entry] : changed) {
    config::name_of(cluster, id, place);
    entries[place] = entry;
  }
  cluster.groups[id] = config::group_of(std::move(entries));
}

// A bad address, or a file that cannot be written, must show before the group has changed.
void check_outcome(const MemberFlags& flags, const std::map<size_t, std::string>& entries) {
  client::Client asker(
      client::load_options(flags.cluster.file, KeyKind::kOperator, flags.cluster.key_folder()));
  config::edit_cluster(flags.cluster.file, [&](const config::Cluster& present) {
    config::Cluster trial = present;
    set_entries(trial, flags.group, entries);
    config::validate(trial);
    const config::Group& group = trial.groups[flags.group];
    for (const auto& [place, entry] : entries) {
      // Only these zones, so that a group which is badly spread can be mended step by step.
      if (!group.zones.empty()) config::require_minority_in(group.zones[place], group);
      config::Cluster meanwhile = present;  // Any place may go first.
      set_entries(meanwhile, flags.group, {{place, entry}});
      config::validate(meanwhile);
    }
    client::require_every_group_heard_of(asker, trial);  // It is to be given to every host.
  });
}

void replace(const MemberFlags& flags) {
  using succession::Replacer;
  const std::map<size_t, std::string> entries = entries_by_place(flags);
  std::vector<succession::Seat> successors;
  for (const auto& [place, entry] : entries) {
    config::name_of(config::load_cluster(flags.cluster.file), flags.group, place);
    successors.push_back({static_cast<ReplicaId>(place), config::group_of({entry}).names[0]});
  }
  record_missed_replacements(flags.cluster);
  check_outcome(flags, entries);

  admin::Client client = flags.connect();
  config::Cluster changed;
  admin::Replacing ports(client, flags.group, [&](const succession::Seat& seat) {
    changed = config::edit_cluster(flags.cluster.file, [&](config::Cluster& cluster) {
      set_entries(cluster, flags.group, {{seat.place, entries.at(seat.place)}});
    });
  });
  Replacer replacer(
      ports, client.cluster().groups[flags.group].names,
      flags.replica ? Replacer::IfAbsent::kEmptyThePlace : Replacer::IfAbsent::kRefuse);
  if (replacer.run(successors)) {
    fmt::print(
        "Group {} has moved, and {} says so.\n"
        "Give that file to every host. Stop the old machines, and delete their data.\n",
        flags.group, flags.cluster.file);
  } else {
    fmt::print(
        "Replica {0} of group {1} is now at {2}, and {3} says so.\n"
        "Give that file to every host. Start the new machine with an empty data directory:\n"
        "  tessera serve -c {3} -g {1} -r {0}\n",
        *flags.replica, flags.group, flags.addresses[0], flags.cluster.file);
  }
  warn_of_unresolved(changed);
  warn_of_one_host(changed.groups[flags.group]);
}

}  // namespace

void add_membership_commands(CLI::App& app) {
  const auto flags = std::make_shared<MemberFlags>();

  CLI::App& pass = *app.add_subcommand("hand-over", "Move a group's leadership");
  flags->cluster.add_to(pass);
  pass.add_option("-g,--group", flags->group, "The group")->required();
  pass.add_option("--to", flags->replica, "The new leader (default: the best follower)");
  pass.callback([flags] { hand_over(*flags); });

  CLI::App& move = *app.add_subcommand("replace", "Move a group's replicas to new machines");
  flags->cluster.add_to(move);
  move.add_option("-g,--group", flags->group, "The group")->required();
  move.add_option("-r,--replica", flags->replica,
                  "The place, for one machine given as HOST:PORT[@ZONE]. If it does not run yet, "
                  "the old one loses its vote at once");
  move.add_option(
          "address", flags->addresses,
          "Each new machine, as PLACE=HOST:PORT[@ZONE]. Start them first, with serve --name")
      ->required();
  move.callback([flags] { replace(*flags); });
}

}  // namespace tessera::cli
