#include "tessera/tickets/moves/estate.h"

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/catalogue.h"

namespace tessera::moves {
namespace {

using api::GroupState;
using Closure = inventory::Catalogue::Closure;

constexpr size_t kLegaciesPerBequest = 1024;

}  // namespace

api::StepTaken Estate::take(const Enlist& step, Stamp /*stamp*/) {
  if (holdings_.catalogue.accept(step.group)) return {};
  TESSERA_MARK("group turned away");
  return {.problem = api::MoveProblem::kNotOpen};
}

api::StepTaken Estate::take(const Enrol& step, Stamp /*stamp*/) {
  if (step.accepted || TESSERA_PLANTED("refused_group_enrols")) {
    standing_.set_waiting(false);
  } else if (!standing_.closed()) {
    standing_.change_own([](Standing::Own& own) { own.state = GroupState::kRetiring; });
  }
  return {};
}

bool Estate::may_close() const {
  return standing_.own().state == GroupState::kRetiring && holdings_.tenants.event_count() == 0 &&
         holdings_.tenants.in_transit().empty();
}

api::StepTaken Estate::take(const Close& /*step*/, Stamp stamp) {
  if (!may_close()) return {.problem = api::MoveProblem::kInterrupted};
  standing_.change_own([&](Standing::Own& own) {
    own.state = GroupState::kClosed;
    own.closed_at = stamp;
  });
  return {};
}

api::StepTaken Estate::take(const Retire& /*step*/, Stamp /*stamp*/) {
  if (!standing_.closed()) return {.problem = api::MoveProblem::kInterrupted};
  TESSERA_MARK("group retired");
  standing_.change_own([](Standing::Own& own) { own.state = GroupState::kRetired; });
  return {};
}

Bequest Estate::bequest(api::EventId after) const {
  std::vector<api::EventId> events = holdings_.tenants.archived_events();
  for (const auto& [event, residence] : holdings_.tenants.records()) {
    if (!holdings_.tenants.is_archived(event)) events.push_back(event);
  }
  std::erase_if(events, [&](api::EventId event) { return event <= after; });
  std::ranges::sort(events);
  Bequest bequest{.from = standing_.group(),
                  .groups = standing_.own().groups,
                  .last = events.size() <= kLegaciesPerBequest};
  events.resize(std::min(events.size(), kLegaciesPerBequest));
  for (const api::EventId event : events) {
    const Residence known = holdings_.tenants.residence_of(event);
    if (known.stay == Stay::kAway) {
      bequest.events.push_back({event, known.epoch, known.entered, known.peer});
    } else if (!holdings_.tenants.is_archived(event)) {
      bequest.events.push_back({event, known.epoch + 1, known.entered, standing_.group()});
    } else {
      bequest.events.push_back({event, known.epoch + 1, known.entered, std::nullopt,
                                known.shown(standing_.own().closed_at, holdings_.group.format())});
    }
  }
  return bequest;
}

void Estate::inherit(GroupId from, const Legacy& legacy, Stamp stamp) {
  const api::EventId event = legacy.event;
  inventory::Catalogue& catalogue = holdings_.catalogue;
  if (holdings_.tenants.is_archived(event)) return;
  Residence known = holdings_.tenants.residence_of(event);
  const bool went_on = known.stay == Stay::kFrozen &&
                       !holdings_.has(quirk::kFrozenIgnoresBequest) &&
                       legacy.entered > std::max(known.entered, known.epoch + 1);
  // A source that is still frozen will ask here whether the retired group started its event.
  known.entered = std::max(known.entered, legacy.entered);
  if (!legacy.group) {
    catalogue.run(api::RetireEvent{event});
    known = {.epoch = std::max(known.epoch, legacy.epoch), .peer = from, .since = stamp.time};
    standing_.admit(event, known, legacy.last, stamp);
    return holdings_.tenants.of(event).settle_archived(std::move(known));
  }
  if (legacy.group == from) {
    if (known.stay == Stay::kAway && known.epoch < legacy.epoch)
      return await(event, legacy.epoch, from);
  } else {
    catalogue.note_home(event, *legacy.group, legacy.epoch);
    // The copy stays until it may leave, but the trail must not end in a retired group.
    if (went_on) known.peer = *legacy.group;
    const bool elsewhere = known.stay == Stay::kAway || known.stay == Stay::kArriving;
    if (elsewhere && known.epoch < legacy.epoch) {
      known = {.stay = Stay::kAway,
               .epoch = legacy.epoch,
               .peer = *legacy.group,
               .entered = known.entered};
    }
  }
  holdings_.settle(event, std::move(known));
}

void Estate::await(api::EventId event, uint64_t epoch, GroupId from) {
  holdings_.settle(event, {.epoch = epoch, .peer = from, .entered = epoch});
  holdings_.catalogue.note_home(event, api::kHeir, epoch);
}

api::StepTaken Estate::take(const Bequest& step, Stamp stamp) {
  for (const Legacy& legacy : step.events) inherit(step.from, legacy, stamp);
  for (const api::GroupNames& names : step.groups) {
    // Names that a group gave itself are likely to be newer.
    const auto& known = standing_.own().groups;
    if (holdings_.has(quirk::kHearsayReplacesNames) ||
        std::ranges::count(known, names.group, &api::GroupNames::group) == 0)
      standing_.learn(names);
  }
  if (step.last)
    succeed(step.from,
            holdings_.has(quirk::kClosureUnproven) ? Closure::kUnproven : Closure::kInherited,
            stamp);
  return {};
}

api::StepTaken Estate::take(const Refusals& step, Stamp /*stamp*/) {
  for (const auto& [event, streak] : step.streaks) {
    // Otherwise this step is a late copy, and the event has been awaited here since.
    const Residence known = holdings_.tenants.residence_of(event);
    if (known.stay == Stay::kAway && known.peer == step.from &&
        !holdings_.tenants.is_archived(event))
      holdings_.tenants.of(event).inherit(event, streak);
  }
  return {};
}

bool Estate::never_sells(const api::WriteOffGroup& command) const {
  if (command.says_it_waits && command.has_closed) return true;
  // Each step that a group sends brings its names, and so does its Enlist.
  if (std::ranges::count(standing_.own().groups, command.group, &api::GroupNames::group) > 0)
    return false;
  if (command.says_it_waits) return true;
  const auto is_there = [&](const inventory::Catalogue::Listing& listing) {
    return listing.group == command.group || api::group_of(listing.event) == command.group;
  };
  return command.is_stranded && !standing_.was_noted(command.group) &&
         std::ranges::none_of(holdings_.catalogue.listings(), is_there);
}

api::Status Estate::write_off(const api::WriteOffGroup& command, Stamp stamp) {
  const GroupId absent = command.group;
  if (absent == api::kHeir || absent == std::numeric_limits<GroupId>::max() ||
      command.traces.size() > api::kMaxItemsPerPage) {
    return api::Status::kInvalid;
  }
  if (command.only_if_it_waits && !standing_.must_enlist(absent)) return api::Status::kInvalid;
  const inventory::Catalogue& catalogue = holdings_.catalogue;
  if (holdings_.has(quirk::kWriteOffInParts) ||
      catalogue.closure_of(absent) == Closure::kWrittenOff)
    return write_off_older(command, stamp);
  // It takes one entry, so that no acceptance can come in the middle.
  if (!command.last || !command.traces.empty()) return api::Status::kInvalid;
  if (catalogue.has_begun(absent) && !never_sells(command) &&
      !TESSERA_PLANTED("accepted_group_written_off")) {
    TESSERA_MARK("write-off comes too late");
    return api::Status::kNameTaken;
  }
  succeed(absent, Closure::kWrittenOff, stamp);
  return api::Status::kOk;
}

void Estate::succeed(GroupId group, Closure why, Stamp stamp) {
  inventory::Catalogue& catalogue = holdings_.catalogue;
  catalogue.close(group, why);
  // These were reserved and not yet created. Their creation may be on its way, or be retried under
  // its key, and now comes here.
  for (const api::EventId event : catalogue.created_in(group)) {
    if (holdings_.tenants.record_of(event) != nullptr) continue;
    holdings_.has(quirk::kReservedAreArchived) ? inherit(group, {event, 1}, stamp)
                                               : await(event, 1, group);
  }
}

}  // namespace tessera::moves
