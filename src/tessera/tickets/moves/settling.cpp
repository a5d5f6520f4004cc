#include "tessera/tickets/moves/settling.h"

#include "tessera/tickets/inventory/numbering.h"

namespace tessera::moves {

GroupId Settling::author_of(const Step& step) const {
  return std::visit(
      [&]<class T>(const T& typed) -> GroupId {
        if constexpr (requires { typed.attempt; }) {
          return typed.attempt.source;
        } else if constexpr (api::OneOf<T, Bequest, Refusals>) {
          return typed.from;
        } else if constexpr (api::OneOf<T, NoteHomes, Enlist>) {
          return typed.group;
        } else {
          return std::same_as<T, Enrol> ? api::kHeir : holdings_.group.id();
        }
      },
      step);
}

bool Settling::admits(const api::MoveStep& letter, const Step& step) const {
  const Losses& known = holdings_.losses;
  const auto is_current = [&](GroupId group) {
    return api::generation_in(letter.losses, group) >= known.generation_of(group);
  };
  // These are the machines of an earlier generation, which nobody could fence.
  const GroupId own = holdings_.group.id();
  if (api::generation_in(letter.losses, own) > known.generation_of(own)) return false;
  if (std::holds_alternative<Bar>(step)) return true;
  // A ruling rests on every group's stakes.
  if (is_of_settlement(step))
    return std::ranges::all_of(known.all(), is_current, &api::Loss::group);
  return !holdings_.group.is_unsettled() &&
         (is_current(author_of(step)) || TESSERA_PLANTED("no_bar"));
}

// What the target had taken in may be lost. A frozen event waits for a ruling instead.
void Settling::end_attempts_towards(GroupId target) {
  const absl::btree_set<api::EventId> in_transit = holdings_.tenants.in_transit();
  for (const api::EventId event : in_transit) {
    Residence known = holdings_.tenants.residence_of(event);
    if (known.stay != Stay::kHere || known.bound_for != target) continue;
    known.end_attempt();
    holdings_.settle(event, std::move(known));
  }
}

Bytes Settling::briefing(const Enlist& step) const {
  const Briefing news{holdings_.losses.all(), holdings_.catalogue.noted_groups()};
  const bool is_empty = news.losses.empty() && news.groups <= step.group + 1;
  return is_empty || holdings_.format() < api::kSettlementFormat ? Bytes() : encode(news);
}

api::StepTaken Settling::bar(const Bar& step, std::span<const api::Loss> losses,
                             api::Roster roster) {
  tenants::Group& group = holdings_.group;
  if (group.id() != api::kHeir && (group.is_unsettled() || holdings_.standing.waits()))
    holdings_.catalogue.note_count(step.groups);
  if (group.id() == api::kHeir && group.is_unsettled()) {
    group.leap_if_restored();
    holdings_.losses.skip_through(group.leapt_serial());
  }
  for (const api::Loss& loss : losses) {
    if (!holdings_.losses.add(loss)) continue;
    // An unsettled group's epochs must not rise, since its events may have left at the next.
    if (group.is_unsettled()) continue;
    end_attempts_towards(loss.group);
    if (group.id() == api::kHeir) group.note_loss_elsewhere();
  }
  const Standing& standing = holdings_.standing;
  return {.answer = encode(Account{holdings_.losses.all(), group.is_unsettled(), standing.closed(),
                                   standing.waits(), std::move(roster), standing.first_waiting(),
                                   standing.own().groups})};
}

api::StepTaken Settling::take(const ReadStakes& step, Stamp /*stamp*/) {
  StakePage page = stakes_after(holdings_, step.after, kEventsPerPage);
  for (Stake& stake : page.stakes) {
    stake.names.clear();
    if (stake.kind == Stake::kWhole)
      stake.digest = holdings_.tenants.seats_of(stake.event)->first_layout().digest;
  }
  return {.answer = encode(page)};
}

api::StepTaken Settling::take(const Report& step, Stamp /*stamp*/) {
  if (holdings_.group.is_unsettled()) holdings_.losses.note(step.findings);
  return {};
}

void Settling::revive(const Revival& revival, uint64_t epoch, Stamp stamp) {
  using inventory::kSlowLeapPerMs;
  tenants::Group& group = holdings_.group;
  tenants::Tenant& tenant = holdings_.tenants.of(revival.event);
  const Residence before = tenant.residence();
  Stamp last = before.shown(stamp, holdings_.format());
  tenant.settle_in(group.id(), epoch, revival.archived, stamp.time);
  if (!holdings_.tenants.is_live(revival.event)) return;
  if (before.stay == Stay::kFrozen) {
    holdings_.standstills.add({revival.event, before.frozen_at, last});
    // It may have been amended and sold since, elsewhere. An unsettled group leaps as a whole.
    if (!group.is_unsettled() && !TESSERA_PLANTED("no_leap")) {
      tenant.leap_revisions(last.time);
      const uint64_t index = last.position / position_of(Index{1}, 0);
      last.position = position_of(Index{inventory::leap_from(index, last.time, kSlowLeapPerMs)}, 0);
    }
  }
  for (const api::EventId event : revival.paused) tenant.pause(event, last.time);
  Residence here = tenant.residence();
  here.peer = before.peer;
  here.since = stamp.time;
  holdings_.standing.admit(revival.event, here, last, stamp);
  tenant.settle(std::move(here));
}

api::StepTaken Settling::take(const Revive& step, Stamp stamp) {
  holdings_.group.leap_if_restored();
  // Otherwise a thawed event's holds would get the time of the outage twice.
  holdings_.group.return_still_time();
  api::StepTaken taken;
  for (const Revival& revival : step.events) {
    const Residence known = holdings_.tenants.residence_of(revival.event);
    if (known.stay == revival.stay && known.epoch == revival.epoch) {
      revive(revival, step.epoch, stamp);
    } else {
      taken.problem = api::MoveProblem::kInterrupted;
    }
  }
  return taken;
}

api::StepTaken Settling::take(const Redirect& step, Stamp /*stamp*/) {
  api::StepTaken taken;
  for (const auto [event, group, epoch, entered] : step.events) {
    const tenants::Tenants& tenants = holdings_.tenants;
    // A group that sells takes this only as a birthplace, for an event of which it knows nothing.
    if (!holdings_.group.is_unsettled() &&
        (api::group_of(event) != holdings_.group.id() || tenants.record_of(event) != nullptr ||
         tenants.is_live(event) || tenants.is_archived(event))) {
      taken.problem = api::MoveProblem::kInterrupted;
      continue;
    }
    if (tenants.is_archived(event) || tenants.residence_of(event).epoch >= epoch) continue;
    holdings_.settle(event,
                     {.stay = Stay::kAway, .epoch = epoch, .peer = group, .entered = entered});
  }
  return taken;
}

api::StepTaken Settling::take(const Relist& step, Stamp /*stamp*/) {
  inventory::Catalogue& catalogue = holdings_.catalogue;
  for (const Relisting& listing : step.events) {
    if (listing.digest) catalogue.relist(listing.event, *listing.digest);
    catalogue.note_home(listing.event, listing.group, listing.epoch);
    if (listing.archived) catalogue.run(api::RetireEvent{listing.event});
  }
  return {};
}

api::StepTaken Settling::take(const Reopen& step, Stamp stamp) {
  using Closure = inventory::Catalogue::Closure;
  if (!holdings_.group.is_unsettled()) return {};
  // The lost part may turn up in a later recovery. Its epochs must not pass those from now on.
  for (const auto& [event, known] : holdings_.tenants.records()) {
    if (known.stay != Stay::kHere) continue;
    holdings_.tenants.of(event).call_off_move();
    Residence next = known;
    next.epoch = std::max(next.epoch, step.epoch);
    holdings_.settle(event, std::move(next));
  }
  holdings_.group.reopen(step.epoch, step.newest);
  if (step.retires && !holdings_.standing.closed()) {
    holdings_.standing.change_own(
        [](Standing::Own& own) { own.state = api::GroupState::kRetiring; });
  }
  if (holdings_.group.id() != api::kHeir) return {};
  holdings_.catalogue.note_count(step.group_count);
  enrol(holdings_, step.open);
  for (const GroupId group : step.retired) estate_.succeed(group, Closure::kInherited, stamp);
  for (const GroupId group : step.waiting) estate_.succeed(group, Closure::kWrittenOff, stamp);
  return {};
}

}  // namespace tessera::moves
