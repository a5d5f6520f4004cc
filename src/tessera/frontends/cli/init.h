// What `init` and `restore` share.
#pragma once

#include "tessera/frontends/cli/cluster_flags.h"
#include "tessera/frontends/cli/founding_flags.h"
#include "tessera/tools/cluster/ports.h"

namespace tessera::cli {

struct InitFlags {
  std::string folder = kDefaultFolder;
  std::vector<std::string> group_lists;
  FoundingFlags founding;

  void add_to(CLI::App& command);
  // Those that were listed, or else groups on free loopback ports.
  [[nodiscard]] std::vector<config::Group> groups(cluster::PortLeases& ports) const;
};

// Tells the operator what to do with the directories of the groups from `first_group` on.
void print_founders(const std::filesystem::path& file, const config::Cluster& cluster,
                    size_t first_group);
// A name may be meant for a machine that is still to come, so it is no error.
void warn_of_unresolved(const config::Cluster& cluster);
// It is no error, since one address may be forwarded to several machines.
void warn_of_one_host(const config::Group& group);

}  // namespace tessera::cli
