#include "tessera/tools/backup/census.h"

#include <set>

#include "tessera/tickets/inventory/catalogue.h"

namespace tessera::backup {

bool Census::add(moves::Custody& copy) {
  const moves::Standing& standing = copy.holdings().standing;
  const api::Roster roster = copy.roster();
  count_ = std::max(count_, roster.count);
  copied_.push_back(standing.group());
  if (!standing.closed()) open_.push_back(standing.group());
  if (standing.group() == api::kHeir) {
    closed_ = roster.closed;
    written_off_ = roster.written_off;
  }
  for (const moves::Stake& stake : moves::stakes_of(copy.holdings())) {
    count_ = std::max<GroupId>({count_, static_cast<GroupId>(stake.peer + 1),
                                static_cast<GroupId>(api::group_of(stake.event) + 1)});
    stakes_.push_back(stake);
  }
  return !copy.holdings().tenants.records().empty();
}

std::vector<GroupId> Census::missing() const {
  // The file's word that a group has retired stands only if the catalogue agrees, or if no event
  // has had to do with it.
  std::set<GroupId> groups;
  for (GroupId group = listed_; group < count_; ++group) groups.insert(group);
  for (const moves::Stake& stake : stakes_) groups.insert({stake.peer, api::group_of(stake.event)});
  for (const GroupId group : copied_) groups.erase(group);
  for (const GroupId group : closed_) groups.erase(group);
  // One that has been sent an event is there after all, and a frozen copy cannot stand in for it.
  for (const moves::Stake& stake : stakes_) {
    if (stake.kind == moves::Stake::kWhole && std::ranges::count(written_off_, stake.peer) > 0)
      groups.insert(stake.peer);
  }
  return {groups.begin(), groups.end()};
}

bool Census::rule(bool accept_loss) {
  rulings_ = moves::rule(stakes_, copied_, accept_loss);
  return !rulings_.empty() || std::ranges::find_first_of(open_, closed_) != open_.end();
}

void Census::drop_superseded(const std::function<bool(api::EventId)>& is_archived) {
  for (moves::Ruling& ruling : rulings_) {
    if (ruling.superseded) ruling.archived = is_archived(ruling.event);
  }
}

void Census::settle(moves::Custody& copy) const {
  moves::settle(copy.holdings(), rulings_);
  if (copy.holdings().standing.group() != api::kHeir) return;
  inventory::Catalogue& catalogue = copy.holdings().catalogue;
  catalogue.note_count(count_);
  moves::enrol(copy.holdings(), open_);
  for (const GroupId group : missing())
    catalogue.close(group, inventory::Catalogue::Closure::kInherited);
}

}  // namespace tessera::backup
