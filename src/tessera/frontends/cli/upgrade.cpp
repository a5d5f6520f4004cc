// tessera upgrade finish
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "tessera/compat/client/older_groups.h"
#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/host/admin/procedures.h"

namespace tessera::cli {
namespace {

constexpr Duration kSwitchPatience = 20s;

void finish_upgrade(const ClusterFlags& flags) {
  const client::Options options =
      client::load_options(flags.file, KeyKind::kOperator, flags.key_folder());
  client::Client staff(options);
  admin::Client replicas(options.cluster, options.keys);
  std::vector<GroupId> groups = client::enrol_older_groups(staff, options.cluster).live;
  std::erase_if(groups, [&](GroupId group) {
    return admin::format_of(replicas, group, kSwitchPatience) == kLogFormat;
  });

  std::vector<std::string> obstacles;
  for (const GroupId group : groups) {
    const auto statuses = replicas.call_all(replicas.targets(group), admin::GetStatus{});
    std::ranges::move(admin::obstacles_to_switch(group, statuses), std::back_inserter(obstacles));
  }
  if (!obstacles.empty()) {
    throw std::runtime_error(
        fmt::format("the upgrade cannot be finished yet:\n  {}\nStart this release there, or use "
                    "`tessera replace` for a machine that is gone",
                    fmt::join(obstacles, "\n  ")));
  }
  const auto switch_group = [&](GroupId group) {
    admin::switch_format(replicas, group, kSwitchPatience);
    fmt::print("Group {} has switched to format {}.\n", group, kLogFormat);
    std::fflush(stdout);
  };
  // Group 0 is first, so a group that is added meanwhile begins in the new format.
  if (std::erase(groups, api::kHeir) > 0) switch_group(api::kHeir);
  for (const GroupId group : client::enrol_older_groups(staff, options.cluster).live) {
    if (std::ranges::count(groups, group) > 0) switch_group(group);
  }
  // One that was added just before has the old format, and makes this fail.
  const client::Enrolled last = client::enrol_older_groups(staff, options.cluster);
  if (last.stranded) {
    throw std::runtime_error(fmt::format(
        "group {0} does not answer, and has never reached group 0. The others run format {1}. "
        "Start it and repeat the command, or if it is not there: tessera group retire {0}",
        *last.stranded, kLogFormat));
  }
  for (const GroupId group : last.live) {
    if (admin::format_of(replicas, group, kSwitchPatience) != kLogFormat)
      throw std::runtime_error(fmt::format("group {} was away. Repeat the command", group));
  }
  fmt::print("The upgrade is finished: every group runs format {}.\n", kLogFormat);
}

}  // namespace

void add_upgrade_commands(CLI::App& app) {
  const auto flags = std::make_shared<ClusterFlags>();
  CLI::App& upgrade =
      *app.add_subcommand("upgrade", "Finish a rolling upgrade")->require_subcommand(1);
  CLI::App& finish = *upgrade.add_subcommand(
      "finish", "Switch every group to this release's format, while it sells");
  finish.footer(
      "It refuses while a replica is down or runs the previous release. Once it has begun, no "
      "replica can go back. If it is cut short, run it again.");
  flags->add_to(finish);
  finish.callback([flags] { finish_upgrade(*flags); });
}

}  // namespace tessera::cli
