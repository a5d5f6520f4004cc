#include "tessera/tickets/moves/settlement.h"

#include <set>
#include <stdexcept>

namespace tessera::moves {
namespace {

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

// A date is as the copy that keeps its series has it, so a ruling only makes the catalogue agree.
std::optional<Ruling> rule_on_date(std::span<const Stake> stakes, const Ruling& series) {
  const auto kept = std::ranges::find_if(stakes, [&](const Stake& stake) {
    return stake.kind != Stake::kListed && stake.group == series.group;
  });
  const bool archived = series.archived || (kept == stakes.end() ? is_retired(stakes)
                                                                 : kept->kind == Stake::kArchived);
  if (archived == is_retired(stakes)) return std::nullopt;
  return Ruling{stakes.front().event, series.group, series.epoch, archived};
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

const Stake& best_of(std::span<const Stake> stakes) {
  // Each whole copy began as one with a lower epoch, so the highest has all that the others have.
  return *std::ranges::max_element(
      stakes, {}, [](const Stake& stake) { return std::pair(stake.kind, stake.epoch); });
}

StakePage stakes_after(const Holdings& holdings, api::EventId after, size_t most) {
  const tenants::Tenants& tenants = holdings.tenants;
  const GroupId here = holdings.group.id();
  std::vector<api::EventId> events = tenants.events();
  std::ranges::copy(tenants.archived_events(), std::back_inserter(events));
  for (const auto& [event, residence] : tenants.records()) events.push_back(event);
  std::erase_if(events, [&](api::EventId event) { return event <= after; });
  std::vector<inventory::Catalogue::Listing> listings = holdings.catalogue.listings(after, most);

  api::EventId through = UINT64_MAX;
  if (listings.size() >= most) through = listings.back().event;
  if (events.size() > most) {
    std::ranges::nth_element(events, events.begin() + static_cast<ptrdiff_t>(most));
    through = std::min(through, events[most]);
  }
  StakePage page;
  if (through < UINT64_MAX) page.through = through = api::last_id_of_tenant(through);
  std::erase_if(events, [&](api::EventId event) { return event > through; });
  std::ranges::sort(events);
  events.erase(std::unique(events.begin(), events.end()), events.end());
  for (const api::EventId event : events) {
    const Residence known = tenants.residence_of(event);
    const bool whole = tenants.is_live(event) && known.stay != Stay::kArriving;
    const Stake::Kind live = whole                       ? Stake::kWhole
                             : known.stay == Stay::kHere ? Stake::kAwaited
                                                         : Stake::kRecord;
    page.stakes.push_back({.event = event,
                           .group = here,
                           .kind = tenants.is_archived(event) ? Stake::kArchived : live,
                           .epoch = known.epoch,
                           .moved = tenants.record_of(event) != nullptr,
                           .peer = known.stay == Stay::kHere ? here : known.peer,
                           .stay = known.stay,
                           .entered = known.entered});
  }
  for (inventory::Catalogue::Listing& listing : listings) {
    if (listing.event > through) break;
    page.stakes.push_back({listing.event, listing.group, Stake::kListed, listing.epoch,
                           listing.epoch > 0, listing.group, listing.retired,
                           std::move(listing.names)});
  }
  return page;
}

std::vector<Ruling> rule(std::vector<Stake> stakes, const std::vector<GroupId>& groups,
                         bool accept_loss) {
  std::ranges::sort(stakes, {},
                    [](const Stake& stake) { return std::pair(stake.event, stake.group); });
  std::vector<Ruling> rulings;
  Ruling series;  // Its dates follow it.
  for (size_t first = 0, end = 0; first < stakes.size(); first = end) {
    while (end < stakes.size() && stakes[end].event == stakes[first].event) ++end;
    const auto of_event = std::span(stakes).subspan(first, end - first);
    if (api::is_date(stakes[first].event)) {
      if (const auto ruling = rule_on_date(of_event, series)) rulings.push_back(*ruling);
    } else if (needs_ruling(of_event, groups)) {
      rulings.push_back(series = rule_on(of_event, groups, accept_loss));
    } else {
      series = {.group = best_of(of_event).group, .archived = is_retired(of_event)};
    }
  }
  mark_superseded(stakes, rulings);
  return rulings;
}

void settle(Holdings& holdings, const std::vector<Ruling>& rulings) {
  for (const auto [event, group, epoch, archived, superseded] : rulings) {
    holdings.catalogue.set_retired(event, archived || superseded);
    if (!api::is_date(event)) {
      holdings.catalogue.note_home(event, group, epoch);
      holdings.tenants.of(event).settle_in(group, epoch, archived, holdings.group.time());
    } else if (archived && holdings.tenants.is_live(event)) {
      holdings.tenants.of(event).give_up_date(event, holdings.group.time());
    }
  }
}

void enrol(Holdings& heir, const std::vector<GroupId>& open) {
  for (const GroupId group : open) {
    heir.catalogue.reopen(group);
    heir.catalogue.accept(group);
    if (heir.format() >= api::kNotesKeptFormat) heir.standing.note(group);
  }
}

}  // namespace tessera::moves
