#include "tessera/tickets/moves/departures.h"

#include "tessera/base/hooks.h"

namespace tessera::moves {
namespace {

using api::MoveProblem;
constexpr api::StepTaken kOvertaken{.problem = MoveProblem::kInterrupted};

}  // namespace

std::optional<Residence> Departures::leaving(const Attempt& attempt) const {
  const Residence* found = residences_.find(attempt.event);
  if (found == nullptr || !found->bound_for) return std::nullopt;
  if (found->epoch != attempt.epoch && !TESSERA_PLANTED("source_ignores_epoch"))
    return std::nullopt;
  return *found;
}

void Departures::end_attempt(api::EventId event, Residence& residence) {
  residence.epoch += 2;
  residence.mover = 0;
  marks_.erase(event);
  holdings_.results.stop_trail(event);
}

void Departures::give_up(Residence& residence, MoveProblem problem) {
  residence.bound_for.reset();
  residence.problem = problem;
  residences_.change_own([&](Residences::Own& own) { own.problem = problem; });
}

void Departures::call_off(api::EventId event) {
  Residence residence = residences_.get(event);
  if (!std::exchange(residence.bound_for, std::nullopt)) return;
  TESSERA_MARK("move called off");
  end_attempt(event, residence);
  residences_.put(event, std::move(residence));
}

void Departures::run(api::EventId event, const api::MoveEvent& command) {
  const Residence before = residences_.get(event);
  if (command.only_from &&
      (command.only_from != residences_.group() || before.pinned || before.bound_for)) {
    return;
  }
  if (before.bound_for != command.to) call_off(event);
  Residence residence = residences_.get(event);
  if (command.to != residences_.group()) residence.bound_for = command.to;
  residence.pinned |= command.pin && !residence.bound_for;
  residence.pin_there = command.pin;
  residence.by_balancer = command.only_from.has_value();
  residence.claims = 0;
  residence.problem = MoveProblem::kNone;
  residences_.put(event, std::move(residence));
}

void Departures::run(api::EventId event, const api::PinEvent& command) {
  if (command.pinned && residences_.get(event).by_balancer) call_off(event);
  Residence residence = residences_.get(event);
  residence.pinned = command.pinned;
  residence.pin_there &= command.pinned;
  residences_.put(event, std::move(residence));
}

api::StepTaken Departures::take(const Claim& step, Stamp /*stamp*/) {
  std::optional<Residence> residence = leaving(step.attempt);
  if (!residence || residence->stay != Stay::kHere) return kOvertaken;
  end_attempt(step.attempt.event, *residence);
  if (++residence->claims > kMaxClaims) {
    give_up(*residence, MoveProblem::kInterrupted);
  } else {
    residence->mover = step.mover;
    // Every group tells the heir its own names, and this host's cluster file may be older.
    const auto& known = residences_.own().groups;
    const bool told = residences_.group() == api::kHeir && !residences_.first_rules() &&
                      std::ranges::count(known, step.target.group, &api::GroupNames::group) > 0;
    if (!told) residences_.learn(step.target);
  }
  residences_.put(step.attempt.event, std::move(*residence));
  return {};
}

api::StepTaken Departures::take(const Freeze& step, Stamp stamp) {
  std::optional<Residence> residence = leaving(step.attempt);
  if (!residence || !residence->bound_for) return kOvertaken;
  if (residence->stay == Stay::kFrozen) return {};
  // It would sell again at its target.
  if (format_3::has_forfeited(residences_, step.attempt.event)) {
    call_off(step.attempt.event);
    return kOvertaken;
  }
  holdings_.inventory.put_to_sleep(step.attempt.event);
  residence->stay = Stay::kFrozen;
  residence->skipped_ms = 0;
  residence->peer = *residence->bound_for;
  residence->frozen_at = residence->shown(stamp, residences_.first_rules());
  residences_.put(step.attempt.event, std::move(*residence));
  return {};
}

api::StepTaken Departures::take(const Undo& step, Stamp stamp) {
  const api::EventId event = step.attempt.event;
  std::optional<Residence> residence = leaving(step.attempt);
  if (!residence) return kOvertaken;
  if (residence->stay == Stay::kFrozen) {
    if (!step.refused && !TESSERA_PLANTED("thaw_unasked")) return kOvertaken;
    TESSERA_MARK("event thawed");
    residence->stay = Stay::kHere;
    holdings_.wake(event, residence->frozen_at, residence->shown(stamp, residences_.first_rules()),
                   residence->skipped_ms);
  }
  end_attempt(event, *residence);
  const bool passes = step.problem == MoveProblem::kInterrupted ||
                      step.problem == MoveProblem::kMismatch ||
                      step.problem == MoveProblem::kTooSlow;
  if (!passes || residence->claims == kMaxClaims) give_up(*residence, step.problem);
  residences_.put(event, std::move(*residence));
  return {};
}

api::StepTaken Departures::take(const Leave& step, Stamp stamp) {
  const api::EventId event = step.attempt.event;
  const std::optional<Residence> residence = leaving(step.attempt);
  if (!residence || residence->stay != Stay::kFrozen) return kOvertaken;
  if (residences_.keeps_departed(stamp.time)) {
    TESSERA_MARK("copy kept for a backup");
    return {.problem = MoveProblem::kBackup};
  }
  marks_.erase(event);
  holdings_.drop(event);
  // A bequest may have told where it has gone since.
  const uint64_t epoch =
      std::max(residence->epoch + 1, residences_.first_rules() ? 0 : residence->entered);
  residences_.put(event,
                  {.stay = Stay::kAway, .epoch = epoch, .peer = residence->peer, .entered = epoch});
  return {};
}

std::optional<Round> Departures::next_round(const Attempt& attempt, inventory::CopyStage stage) {
  const api::EventId id = attempt.event;
  const std::optional<Residence> residence = leaving(attempt);
  inventory::Event* event = holdings_.inventory.event(id);
  if (!residence || event == nullptr) return std::nullopt;
  const api::Rate rate = holdings_.meter.rate_of(id);
  const std::optional<inventory::CopyUpdate> update = marks_[id].advance(*event, stage);
  // One view for both, since a checkpoint may end at any moment.
  const std::shared_ptr<const state::View> view = holdings_.store.view();
  std::optional<results::Trail> trail = stage == inventory::CopyStage::kBulk
                                            ? holdings_.results.start_trail(id, view)
                                            : holdings_.results.take_trail(id);
  if (!update || !trail) return std::nullopt;
  std::optional<Complete> complete;
  if (residence->stay == Stay::kFrozen && stage == inventory::CopyStage::kChanges) {
    complete = {inventory::likeness_of(*event), residence->frozen_at,
                residence->pinned || residence->pin_there, rate};
    if (TESSERA_PLANTED("last_results_left")) trail = results::Trail(holdings_.store.pool());
  }
  return Round(id, view, *update, stage, std::move(*trail), rate, complete);
}

}  // namespace tessera::moves
