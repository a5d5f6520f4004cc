#include "tessera/tickets/moves/departures.h"

#include "tessera/base/hooks.h"

namespace tessera::moves {
namespace {

using api::MoveProblem;
constexpr api::StepTaken kOvertaken{.problem = MoveProblem::kInterrupted};

}  // namespace

std::optional<Residence> Departures::leaving(const Attempt& attempt) const {
  const Residence* found = holdings_.tenants.record_of(attempt.event);
  if (found == nullptr || !found->bound_for) return std::nullopt;
  if (found->epoch != attempt.epoch && !TESSERA_PLANTED("source_ignores_epoch"))
    return std::nullopt;
  return *found;
}

void Departures::give_up(Residence& residence, MoveProblem problem) {
  residence.bound_for.reset();
  residence.problem = problem;
  standing_.change_own([&](Standing::Own& own) { own.problem = problem; });
}

void Departures::run(api::EventId event, const api::MoveEvent& command) {
  const Residence before = holdings_.tenants.residence_of(event);
  if (command.only_from &&
      (command.only_from != standing_.group() || before.pinned || before.bound_for)) {
    return;
  }
  if (before.bound_for != command.to) holdings_.tenants.of(event).call_off_move();
  Residence residence = holdings_.tenants.residence_of(event);
  if (command.to != standing_.group()) residence.bound_for = command.to;
  residence.pinned |= command.pin && !residence.bound_for;
  residence.pin_there = command.pin;
  residence.by_balancer = command.only_from.has_value();
  residence.claims = 0;
  residence.problem = MoveProblem::kNone;
  holdings_.settle(event, std::move(residence));
}

void Departures::run(api::EventId event, const api::PinEvent& command) {
  if (command.pinned && holdings_.tenants.residence_of(event).by_balancer)
    holdings_.tenants.of(event).call_off_move();
  Residence residence = holdings_.tenants.residence_of(event);
  residence.pinned = command.pinned;
  residence.pin_there &= command.pinned;
  holdings_.settle(event, std::move(residence));
}

api::StepTaken Departures::take(const Claim& step, Stamp /*stamp*/) {
  std::optional<Residence> residence = leaving(step.attempt);
  if (!residence || residence->stay != Stay::kHere) return kOvertaken;
  residence->end_attempt();
  if (++residence->claims > kMaxClaims) {
    give_up(*residence, MoveProblem::kInterrupted);
  } else {
    residence->mover = step.mover;
    // Every group tells the heir its own names, and this host's cluster file may be older.
    const auto& known = standing_.own().groups;
    const bool told = standing_.group() == api::kHeir &&
                      !holdings_.has(quirk::kHearsayReplacesNames) &&
                      std::ranges::count(known, step.target.group, &api::GroupNames::group) > 0;
    if (!told) standing_.learn(step.target);
  }
  holdings_.settle(step.attempt.event, std::move(*residence));
  return {};
}

api::StepTaken Departures::take(const Freeze& step, Stamp stamp) {
  std::optional<Residence> residence = leaving(step.attempt);
  if (!residence || !residence->bound_for) return kOvertaken;
  if (residence->stay == Stay::kFrozen) return {};
  // It would sell again at its target.
  if (format_3::has_forfeited(holdings_, step.attempt.event)) {
    holdings_.tenants.of(step.attempt.event).call_off_move();
    return kOvertaken;
  }
  holdings_.group.leap_if_restored();
  residence->stay = Stay::kFrozen;
  residence->skipped_ms = 0;
  residence->peer = *residence->bound_for;
  residence->frozen_at = residence->shown(stamp, holdings_.format());
  holdings_.settle(step.attempt.event, std::move(*residence));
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
    holdings_.resume(event, *residence, residence->frozen_at, stamp);
  }
  residence->end_attempt();
  const bool passes = step.problem == MoveProblem::kInterrupted ||
                      step.problem == MoveProblem::kMismatch ||
                      step.problem == MoveProblem::kTooSlow;
  if (!passes || residence->claims == kMaxClaims) give_up(*residence, step.problem);
  holdings_.settle(event, std::move(*residence));
  return {};
}

api::StepTaken Departures::take(const Leave& step, Stamp stamp) {
  const api::EventId event = step.attempt.event;
  const std::optional<Residence> residence = leaving(step.attempt);
  if (!residence || residence->stay != Stay::kFrozen) return kOvertaken;
  if (standing_.keeps_departed(stamp.time)) {
    TESSERA_MARK("copy kept for a backup");
    return {.problem = MoveProblem::kBackup};
  }
  // A bequest may have told where it has gone since.
  const uint64_t epoch = std::max(
      residence->epoch + 1, holdings_.has(quirk::kFrozenIgnoresBequest) ? 0 : residence->entered);
  holdings_.settle(
      event, {.stay = Stay::kAway, .epoch = epoch, .peer = residence->peer, .entered = epoch});
  return {};
}

std::optional<Round> Departures::next_round(const Attempt& attempt, inventory::CopyStage stage) {
  if (!leaving(attempt)) return std::nullopt;
  return holdings_.tenants.of(attempt.event).ship(stage, holdings_.meter.rate_of(attempt.event));
}

}  // namespace tessera::moves
