#include "tessera/tickets/moves/settlement.h"

#include <set>
#include <stdexcept>

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/catalogue.h"
#include "tessera/tickets/inventory/event.h"

namespace tessera::moves {
namespace {

// All are of one event.
const Stake& best_of(std::span<const Stake> stakes) {
  // Each whole copy began as one with a lower epoch, so the highest has all that the others have.
  return *std::ranges::max_element(
      stakes, {}, [](const Stake& stake) { return std::pair(stake.kind, stake.epoch); });
}

bool is_retired(std::span<const Stake> stakes) {
  return std::ranges::any_of(stakes, &Stake::retired);
}

bool needs_ruling(std::span<const Stake> stakes, const std::vector<GroupId>& groups) {
  const Stake& best = best_of(stakes);
  return std::ranges::any_of(stakes, &Stake::moved) ||
         is_retired(stakes) != (best.kind == Stake::kArchived) ||
         std::ranges::count(groups, api::group_of(best.event)) == 0;
}

Ruling rule_on(std::span<const Stake> stakes, const std::vector<GroupId>& groups,
               bool accept_loss) {
  const Stake& best = best_of(stakes);
  const uint64_t epoch = std::ranges::max(stakes, {}, &Stake::epoch).epoch + 1;
  if (!accept_loss) format_3::require_no_escape(stakes, best);
  if (best.kind == Stake::kArchived) return {best.event, best.group, epoch, true};
  if (best.kind == Stake::kWhole) return {best.event, best.group, epoch};
  if (best.kind == Stake::kAwaited) return {best.event, best.group, epoch, is_retired(stakes)};
  const GroupId birthplace = api::group_of(best.event);
  const bool created_later = std::ranges::count(groups, birthplace) > 0 &&
                             std::ranges::none_of(stakes, [&](const Stake& stake) {
                               return stake.kind != Stake::kListed && stake.group == birthplace;
                             });
  if (created_later) return {best.event, birthplace, epoch, is_retired(stakes)};
  if (accept_loss) return {best.event, api::kHeir, epoch, true};
  throw std::runtime_error("event " + std::to_string(best.event) +
                           " is in none of the copied groups");
}

// An event that was archived after its group was copied stays whole, but a name has only one live
// event. That is the catalogue's, or else the newest. Both lists are in the order of their events.
void mark_superseded(const std::vector<Stake>& stakes, std::vector<Ruling>& rulings) {
  std::set<std::string_view> taken;
  for (const Stake& stake : stakes) {
    if (!stake.retired) taken.insert(stake.names.begin(), stake.names.end());
  }
  for (size_t at = stakes.size(); at-- > 0;) {
    const Stake& stake = stakes[at];
    if (!stake.retired) continue;
    const auto ruling = std::ranges::lower_bound(rulings, stake.event, {}, &Ruling::event);
    if (ruling == rulings.end() || ruling->event != stake.event || ruling->archived) continue;
    ruling->superseded = std::ranges::any_of(
        stake.names, [&](const std::string& name) { return taken.contains(name); });
    if (!ruling->superseded) taken.insert(stake.names.begin(), stake.names.end());
  }
}

}  // namespace

std::vector<Stake> stakes_of(const Holdings& holdings) {
  const Residences& residences = holdings.residences;
  std::vector<Stake> stakes;
  const auto add = [&](api::EventId event) {
    const Residence known = residences.get(event);
    const bool whole = holdings.inventory.is_live(event) && known.stay != Stay::kArriving;
    const bool awaited =
        known.stay == Stay::kHere && !whole && !holdings.inventory.is_archived(event);
    const Stake::Kind live = whole ? Stake::kWhole : awaited ? Stake::kAwaited : Stake::kRecord;
    // An earlier restore may have ruled on an event that has yet to be created here.
    if (awaited && api::group_of(event) == residences.group()) return;
    stakes.push_back({event, residences.group(),
                      holdings.inventory.is_archived(event) ? Stake::kArchived : live, known.epoch,
                      residences.find(event) != nullptr,
                      known.stay == Stay::kHere ? residences.group() : known.peer});
  };
  for (const auto& [event, residence] : residences.all()) add(event);
  for (const auto& events : {holdings.inventory.events(), holdings.inventory.archived_events()}) {
    for (const api::EventId event : events) {
      if (residences.find(event) == nullptr) add(event);
    }
  }
  for (const inventory::Catalogue::Listing& listing : holdings.inventory.catalogue().listings()) {
    stakes.push_back({listing.event, listing.group, Stake::kListed, listing.epoch,
                      listing.epoch > 0, listing.group, listing.retired, listing.names});
  }
  return stakes;
}

std::vector<Ruling> rule(std::vector<Stake> stakes, const std::vector<GroupId>& groups,
                         bool accept_loss) {
  std::ranges::sort(stakes, {},
                    [](const Stake& stake) { return std::pair(stake.event, stake.group); });
  std::vector<Ruling> rulings;
  for (size_t first = 0, end = 0; first < stakes.size(); first = end) {
    while (end < stakes.size() && stakes[end].event == stakes[first].event) ++end;
    const auto of_event = std::span(stakes).subspan(first, end - first);
    if (needs_ruling(of_event, groups)) rulings.push_back(rule_on(of_event, groups, accept_loss));
  }
  mark_superseded(stakes, rulings);
  return rulings;
}

void settle(Holdings& holdings, const std::vector<Ruling>& rulings) {
  Residences& residences = holdings.residences;
  inventory::Inventory& inventory = holdings.inventory;
  for (const auto [event, group, epoch, archived, superseded] : rulings) {
    inventory.catalogue().note_home(event, group, epoch);
    inventory.catalogue().set_retired(event, archived || superseded);
    if (archived && group == residences.group() && !inventory.is_archived(event))
      holdings.drop(event, /*archived=*/true);
    const Residence known = residences.get(event);
    if (group == residences.group() || inventory.is_archived(event)) {
      if (known.stay == Stay::kFrozen && !archived) {
        TESSERA_MARK("backup thaws an event");
        // Waking writes to its feed, whose next cursors the target may have given out.
        inventory.event(event)->leap(inventory.time());
        inventory.wake(event, known.frozen_at.time, known.shown({0, inventory.time()}).time);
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

void enrol(Holdings& heir, const std::vector<GroupId>& open) {
  for (const GroupId group : open) {
    heir.inventory.catalogue().reopen(group);
    heir.inventory.catalogue().accept(group);
  }
}

}  // namespace tessera::moves
