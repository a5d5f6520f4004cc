#include "tessera/frontends/cli/replacements.h"

#include <fmt/format.h>

#include <map>

#include "tessera/host/admin/client.h"
#include "tessera/host/config/zones.h"

namespace tessera::cli {
namespace {

std::optional<Membership> members_by_leader(admin::Client& client, GroupId group) {
  constexpr Duration kFailover = 3s;
  const std::optional<admin::Target> leader = client.find_leader(group, kFailover);
  const auto status = leader ? client.call(*leader, admin::GetStatus{}).value : std::nullopt;
  return status ? std::optional(status->report.membership) : std::nullopt;
}

// Returns a line for each name that it has changed.
std::string rename_moved(config::Cluster& file, const std::map<GroupId, Membership>& groups) {
  std::string changes;
  for (const auto& [group, membership] : groups) {
    std::vector<std::string>& names = file.groups.at(group).names;
    std::vector<std::string>& zones = file.groups.at(group).zones;
    for (size_t id = 0; id < std::min(names.size(), membership.members.size()); ++id) {
      const std::string name = membership.members[id].name_given(names[id]);
      if (std::exchange(names[id], name) == name) continue;
      if (!zones.empty()) zones[id] = config::kUnknownZone;
      changes += fmt::format("  replica {} of group {} is at {}{}\n", id, group, name,
                             zones.empty() ? "" : ", in an unknown zone. Write its zone there");
    }
  }
  return changes;
}

}  // namespace

void record_missed_replacements(const ClusterFlags& flags, std::optional<GroupId> leaving) {
  config::Cluster file = config::load_cluster(flags.file);
  admin::Client client(file, config::load_keys(flags.key_folder(), config::Holder::kOperator));
  std::map<GroupId, Membership> groups;
  for (size_t group = 0; group < file.groups.size(); ++group) {
    if (file.groups[group].retired) continue;
    if (auto members = members_by_leader(client, group)) {
      groups.emplace(group, std::move(*members));
    } else if (leaving != group) {
      fmt::print(stderr,
                 "Warning: no leader of group {} answers, so its addresses in {} are unchecked.\n",
                 group, flags.file);
    }
  }
  const std::string changes = rename_moved(file, groups);
  if (changes.empty()) return;
  config::edit_cluster(flags.file, [&](config::Cluster& locked) { rename_moved(locked, groups); });
  fmt::print(stderr, "{} was out of date, and now says that\n{}", flags.file, changes);
}

}  // namespace tessera::cli
