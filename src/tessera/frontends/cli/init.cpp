// tessera init, tessera add-group
#include "tessera/frontends/cli/init.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/replacements.h"
#include "tessera/host/admin/procedures.h"
#include "tessera/host/client/roster.h"
#include "tessera/host/config/address.h"
#include "tessera/host/config/layout.h"
#include "tessera/host/config/zones.h"
#include "tessera/host/net/atlas.h"
#include "tessera/tools/cluster/founding.h"

namespace tessera::cli {
namespace {

constexpr const char* kGroupHelp = "A group's replicas, as HOST:PORT[@ZONE],...";

config::Group parse_group(const std::string& list) {
  std::vector<std::string> entries = absl::StrSplit(list, ',');
  for (std::string& entry : entries) absl::StripAsciiWhitespace(&entry);
  return config::group_of(std::move(entries));
}

void init(const InitFlags& flags) {
  const std::filesystem::path file = config::cluster_file_in(flags.folder);
  cluster::PortLeases ports(file, flags.founding.ports);
  const std::vector<config::Group> groups = flags.groups(ports);
  for (const config::Group& group : groups)
    config::require_readable_zones(group, flags.founding.format);
  const config::Cluster founded =
      cluster::found_cluster(file, groups, flags.founding.applied_to({}), flags.founding.format);
  fmt::print("Founded {}, with keys in {}.\n", file.string(),
             config::default_key_folder(file).string());
  print_founders(file, founded, 0);
}

struct AddGroupFlags {
  ClusterFlags cluster;
  std::string group_list;
};

void add_group(const AddGroupFlags& flags) {
  record_missed_replacements(flags.cluster);
  const std::string& file = flags.cluster.file;
  cluster::PortLeases ports(file);
  const client::Options options =
      client::load_options(file, KeyKind::kOperator, flags.cluster.key_folder());
  client::Client client(options);
  const config::Cluster grown = cluster::found_group(
      file,
      flags.group_list.empty() ? ports.lease_group(options.cluster.groups[0].names.size())
                               : parse_group(flags.group_list),
      [&](const config::Cluster& wanted) {
        // Before an upgrade is finished, the new group too must be able to go back.
        admin::Client asker(options.cluster, options.keys);
        const uint8_t format = admin::format_of(asker, 0, 10s);
        config::require_readable_zones(wanted.groups.back(), format);
        client::claim_last_group(client, wanted, format,
                                 wanted.groups.size() == options.cluster.groups.size());
        return format;
      });
  fmt::print("Added group {} to {}.\n", grown.groups.size() - 1, file);
  print_founders(file, grown, grown.groups.size() - 1);
  fmt::print("Once the group is ready, give the new cluster file to every client.\n");
}

}  // namespace

void print_founders(const std::filesystem::path& file, const config::Cluster& cluster,
                    size_t first_group) {
  for (size_t group = first_group; group < cluster.groups.size(); ++group) {
    const std::vector<std::string>& names = cluster.groups[group].names;
    for (size_t id = 0; id < names.size(); ++id) {
      fmt::print("  {:<22} {}   tessera serve -c {} -g {} -r {}\n", names[id],
                 config::default_data_folder(file, group, id).string(), file.string(), group, id);
    }
    warn_of_one_host(cluster.groups[group]);
  }
  fmt::print(
      "Each replica's host needs the cluster file, the keys and its own directory.\n"
      "A group begins once all its replicas have been started.\n");
  warn_of_unresolved(cluster);
}

void warn_of_one_host(const config::Group& group) {
  std::map<std::string, size_t> counts;
  for (const std::string& name : group.names) ++counts[config::parse_name(name).host];
  for (const auto& [host, count] : counts) {
    if (count == 1 || 2 * count < group.names.size() || host.starts_with("127.") ||
        host == "localhost")
      continue;
    fmt::print(stderr,
               "Warning: {} has most of a group's replicas, so its loss would stop that group.\n",
               host);
  }
}

void warn_of_unresolved(const config::Cluster& cluster) {
  std::fflush(stdout);  // A name server may take seconds.
  net::Atlas atlas(cluster);
  atlas.await_names();
  for (const config::Group& group : cluster.groups) {
    for (const std::string& name : group.names) {
      const std::string problem = atlas.problem_with(name);
      if (!problem.empty()) fmt::print(stderr, "Warning: {}\n", problem);
    }
  }
}

void InitFlags::add_to(CLI::App& command) {
  command.add_option("folder", folder, "Where to write the new cluster")->capture_default_str();
  founding.add_to(command);
  command.add_option("--group", group_lists, kGroupHelp)
      ->allow_extra_args(false)
      ->excludes("--groups", "--replicas", "--ports");
}

std::vector<config::Group> InitFlags::groups(cluster::PortLeases& ports) const {
  if (group_lists.empty()) return ports.lease_groups(founding.groups, founding.replicas);
  std::vector<config::Group> listed;
  std::ranges::transform(group_lists, std::back_inserter(listed), parse_group);
  return listed;
}

void add_founding_commands(CLI::App& app) {
  const auto flags = std::make_shared<InitFlags>();
  CLI::App& command =
      *app.add_subcommand("init", "Write a new cluster's file, keys and first data directories");
  flags->add_to(command);
  command.callback([flags] { init(*flags); });

  const auto adding = std::make_shared<AddGroupFlags>();
  CLI::App& add = *app.add_subcommand("add-group", "Found one more group, while the others sell");
  adding->cluster.add_to(add);
  add.add_option("replicas", adding->group_list,
                 fmt::format("{} (default: free loopback ports)", kGroupHelp));
  add.callback([adding] { add_group(*adding); });
}

}  // namespace tessera::cli
