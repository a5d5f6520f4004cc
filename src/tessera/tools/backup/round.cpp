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

// A retirement waits only for a backup whose lease came before its group's bequest. So a group
// that has made its bequest by the time that all have a lease is taken out of `groups`.
std::unique_ptr<Keeping> lease(client::Client& client, std::vector<GroupId>& groups,
                               bool events_can_move, Duration kept_for) {
  if (!events_can_move) return std::make_unique<Keeping>(client, std::vector<GroupId>());
  const auto drop_retired = [&] {
    const api::Roster roster = client::read_roster(client);
    return std::erase_if(
        groups, [&](GroupId group) { return std::ranges::count(roster.inherited, group) > 0; });
  };
  for (;;) {
    std::unique_ptr<Keeping> keeping;
    try {
      keeping = std::make_unique<Keeping>(client, groups, kept_for);
    } catch (const std::runtime_error&) {
      if (drop_retired() == 0) throw;
    }
    if (keeping && drop_retired() == 0) return keeping;
  }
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
  keeping_ = lease(client_, groups_, listed.size() > 1, kept_for);
}

// One replica that hears it is enough.
void Round::announce(admin::Client& admin) const {
  admin.call_all(admin.targets(0), admin::NoteBackup{began_}, 300ms);
}

}  // namespace tessera::backup
