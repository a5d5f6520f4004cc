#include "tessera/tools/backup/round.h"

#include <algorithm>

#include "tessera/compat/client/older_groups.h"
#include "tessera/host/client/roster.h"

namespace tessera::backup {
namespace {

// A group that retires meanwhile must still be asked, whatever the file comes to say.
client::Options with_fixed_groups(client::Options options) {
  options.cluster_file.clear();
  return options;
}

}  // namespace

Round::Round(const client::Options& options, Duration kept_for)
    : client_(with_fixed_groups(options)) {
  const std::vector<config::Group>& listed = options.cluster.groups;
  const api::Roster roster = client::require_every_group(client_, options.cluster);
  client::require_none_returned(roster);
  for (size_t group = listed.size(); group-- > 0;) {
    if (!listed[group].retired && !roster.is_gone(group)) groups_.push_back(group);
  }
  while (!keeping_) {
    try {
      keeping_ = std::make_unique<Keeping>(
          client_, listed.size() > 1 ? groups_ : std::vector<GroupId>(), kept_for);
    } catch (const std::runtime_error&) {
      // A retirement waits only for a backup whose lease its group has.
      const api::Roster later = client::read_roster(client_);
      const auto retired = [&](GroupId group) {
        return std::ranges::count(later.inherited, group) > 0;
      };
      if (std::erase_if(groups_, retired) == 0) throw;
    }
  }
}

// One replica that hears it is enough.
void Round::announce(admin::Client& admin) const {
  admin.call_all(admin.targets(0), admin::NoteBackup{began_}, 300ms);
}

}  // namespace tessera::backup
