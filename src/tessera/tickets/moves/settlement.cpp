#include "tessera/tickets/moves/settlement.h"

#include <stdexcept>

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/catalogue.h"

namespace tessera::moves {
namespace {

// All are of one event.
Ruling rule_on(std::span<const Stake> stakes, const std::vector<GroupId>& groups) {
  // Each whole copy began as one with a lower epoch, so the highest has all that the others have.
  const Stake& best = *std::ranges::max_element(
      stakes, {}, [](const Stake& stake) { return std::pair(stake.kind, stake.epoch); });
  const uint64_t epoch = std::ranges::max(stakes, {}, &Stake::epoch).epoch + 1;
  if (best.kind != Stake::kRecord) return {best.event, best.group, epoch};
  const GroupId birthplace = api::group_of(best.event);
  const bool created_later = std::ranges::count(groups, birthplace) > 0 &&
                             std::ranges::count(stakes, birthplace, &Stake::group) == 0;
  if (created_later) return {best.event, birthplace, epoch};
  throw std::runtime_error("event " + std::to_string(best.event) +
                           " is in none of the copied groups: the cluster file lacks its group, or "
                           "the backup was held up for too long");
}

}  // namespace

std::vector<Stake> stakes_of(const Holdings& holdings) {
  const Residences& residences = holdings.residences;
  std::vector<Stake> stakes;
  const auto add = [&](api::EventId event) {
    const Residence known = residences.get(event);
    const bool whole = holdings.inventory.is_live(event) && known.stay != Stay::kArriving;
    const Stake::Kind live = whole ? Stake::kWhole : Stake::kRecord;
    // An earlier restore may have ruled on an event that has yet to be created here.
    if (known.stay == Stay::kHere && !whole && !holdings.inventory.is_archived(event)) return;
    stakes.push_back({event, residences.group(),
                      holdings.inventory.is_archived(event) ? Stake::kArchived : live, known.epoch,
                      residences.find(event) != nullptr});
  };
  for (const auto& [event, residence] : residences.all()) add(event);
  for (const auto& events : {holdings.inventory.events(), holdings.inventory.archived_events()}) {
    for (const api::EventId event : events) {
      if (residences.find(event) == nullptr) add(event);
    }
  }
  return stakes;
}

std::vector<Ruling> rule(std::vector<Stake> stakes, const std::vector<GroupId>& groups) {
  std::ranges::sort(stakes, {},
                    [](const Stake& stake) { return std::pair(stake.event, stake.group); });
  std::vector<Ruling> rulings;
  for (size_t first = 0, end = 0; first < stakes.size(); first = end) {
    while (end < stakes.size() && stakes[end].event == stakes[first].event) ++end;
    const auto of_event = std::span(stakes).subspan(first, end - first);
    if (std::ranges::any_of(of_event, &Stake::moved)) rulings.push_back(rule_on(of_event, groups));
  }
  return rulings;
}

void settle(Holdings& holdings, const std::vector<Ruling>& rulings) {
  Residences& residences = holdings.residences;
  inventory::Inventory& inventory = holdings.inventory;
  for (const auto [event, group, epoch] : rulings) {
    inventory.catalogue().note_home(event, group, epoch);
    const Residence known = residences.get(event);
    if (group == residences.group() || inventory.is_archived(event)) {
      if (known.stay == Stay::kFrozen) {
        TESSERA_MARK("backup thaws an event");
        inventory.wake(event, known.frozen_at.time, std::max(inventory.time(), known.floor));
      }
      residences.put(event, {.lead = known.lead,
                             .floor = known.floor,
                             .epoch = epoch,
                             .entered = epoch,
                             .pinned = known.pinned});
      continue;
    }
    // Its birthplace may have only refusals from before the creation, and those go too.
    const bool has_some = known.stay != Stay::kAway;
    if (has_some && !TESSERA_PLANTED("backup_keeps_both")) holdings.drop(event);
    const bool is_asked = has_some || residences.group() == api::kHeir;
    if (is_asked || residences.find(event) != nullptr) {
      residences.put(event, {.stay = Stay::kAway, .epoch = epoch, .peer = group, .entered = epoch});
    }
  }
}

}  // namespace tessera::moves
