#include "tessera/tickets/moves/arrivals.h"

#include "tessera/base/hooks.h"
#include "tessera/tickets/inventory/catalogue.h"

namespace tessera::moves {
namespace {

using api::MoveProblem;

state::Key stash_key(api::EventId event, uint64_t number) {
  return state::Key::of_event(event, kStashTable).add(number);
}

bool clocks_agree(UnixMs source, UnixMs target) {
  return source <= target + Arrivals::kMaxBehindMs && target <= source + Arrivals::kMaxAheadMs;
}

}  // namespace

// While its source is frozen, the event can have started at a higher epoch only through this
// attempt. So the answer holds wherever the event has gone since.
api::StepTaken Arrivals::refuse(const Attempt& attempt, MoveProblem problem) {
  const Residence known = holdings_.tenants.residence_of(attempt.event);
  const bool arrived = TESSERA_PLANTED("target_forgets_arrival")
                           ? known.stay == Stay::kHere && known.epoch == attempt.epoch + 1
                           : known.entered > attempt.epoch;
  if (arrived) return {.arrived = true};
  const bool open_to_it = known.stay == Stay::kArriving || known.stay == Stay::kAway;
  if (open_to_it && known.epoch <= attempt.epoch && !TESSERA_PLANTED("refusal_not_final")) {
    holdings_.settle(attempt.event, {.stay = Stay::kAway,
                                     .epoch = attempt.epoch + 2,
                                     .peer = attempt.source,
                                     .entered = known.entered});
  }
  return {.problem = problem};
}

api::StepTaken Arrivals::take(const Cancel& step, Stamp /*stamp*/) {
  return refuse(step.attempt, MoveProblem::kInterrupted);
}

api::StepTaken Arrivals::take(const CancelIfIdle& step, Stamp stamp) {
  const Residence known = holdings_.tenants.residence_of(step.attempt.event);
  const bool coming = known.stay == Stay::kArriving && known.epoch == step.attempt.epoch &&
                      stamp.time - known.fed_at < kIdleMs;
  return coming ? api::StepTaken{} : refuse(step.attempt, MoveProblem::kInterrupted);
}

api::StepTaken Arrivals::take(const Inquire& step, Stamp /*stamp*/) {
  using Closure = inventory::Catalogue::Closure;
  const std::optional<Closure> closure = holdings_.catalogue.closure_of(step.target);
  if (closure == Closure::kInherited || (closure == Closure::kUnproven && step.retired))
    return refuse(step.attempt, MoveProblem::kInterrupted);
  return {.arrived =
              holdings_.tenants.residence_of(step.attempt.event).entered > step.attempt.epoch};
}

api::StepTaken Arrivals::take(const Open& step, Stamp stamp) {
  const Attempt& attempt = step.attempt;
  const Residence known = holdings_.tenants.residence_of(attempt.event);
  if (known.stay == Stay::kArriving && known.epoch == attempt.epoch) return {};
  // A frozen copy is out of date if the event has since been elsewhere.
  const bool outdated = known.stay == Stay::kFrozen && known.epoch < attempt.epoch;
  if (known.epoch > attempt.epoch || known.stay == Stay::kHere ||
      (known.stay == Stay::kFrozen && !outdated)) {
    return refuse(attempt, MoveProblem::kInterrupted);
  }
  if (standing_.own().state != api::GroupState::kOpen)
    return refuse(attempt, MoveProblem::kNotOpen);
  if (outdated && standing_.keeps_departed(stamp.time))
    return refuse(attempt, MoveProblem::kBackup);
  // It was under way when its source retired, and nobody would follow it up.
  if (!holdings_.has(quirk::kOpensForRetired) &&
      holdings_.catalogue.closure_of(attempt.source) == inventory::Catalogue::Closure::kInherited) {
    return {.problem = MoveProblem::kInterrupted};
  }
  if (!clocks_agree(step.time, stamp.time)) return refuse(attempt, MoveProblem::kClocks);
  standing_.learn(step.source);
  holdings_.settle(attempt.event, {.stay = Stay::kArriving,
                                   .epoch = attempt.epoch,
                                   .peer = attempt.source,
                                   .entered = outdated ? known.epoch + 1 : known.entered,
                                   .since = stamp.time});
  return {};
}

api::StepTaken Arrivals::take(const Piece& step, Stamp stamp) {
  const api::EventId event = step.attempt.event;
  Residence residence = holdings_.tenants.residence_of(event);
  if (residence.stay != Stay::kArriving ||
      (residence.epoch != step.attempt.epoch && !TESSERA_PLANTED("target_ignores_epoch"))) {
    strays_ = true;
    return refuse(step.attempt, MoveProblem::kInterrupted);
  }
  const auto place =
      std::ranges::lower_bound(residence.stashed, step.number, {}, &Residence::Stashed::number);
  if (step.number < residence.next_piece ||
      (place != residence.stashed.end() && place->number == step.number)) {
    strays_ = true;
    awaited_ = holdings_.tenants.of(event).long_load();
    return {};
  }
  residence.bytes += step.bytes.size();
  if (!holdings_.has(quirk::kPiecesUntimed)) residence.fed_at = stamp.time;
  MoveProblem problem = MoveProblem::kNone;
  if (step.number == residence.next_piece && step.ends_crate) {
    ++residence.next_piece;
    problem = unpack(event, residence, step.bytes, stamp);
  } else {
    TESSERA_MARK("piece stashed");
    residence.stashed.insert(place, {step.number, step.ends_crate});
    holdings_.store.put(stash_key(event, step.number), step.bytes);
    unsaved_.emplace(event, step.number);
  }
  while (problem == MoveProblem::kNone) {
    const std::optional<Bytes> crate = unstash(event, residence);
    if (!crate) break;
    problem = unpack(event, residence, *crate, stamp);
  }
  if (problem != MoveProblem::kNone) return refuse(step.attempt, problem);
  const bool arrived = residence.stay == Stay::kHere;
  awaited_ = holdings_.tenants.of(event).long_load();
  holdings_.settle(event, std::move(residence));
  return {.arrived = arrived};
}

std::optional<Bytes> Arrivals::unstash(api::EventId event, Residence& residence) {
  std::vector<Residence::Stashed>& stashed = residence.stashed;
  const auto last = std::ranges::find_if(stashed, &Residence::Stashed::ends_crate);
  if (last == stashed.end() || last->number != residence.next_piece + (last - stashed.begin())) {
    return std::nullopt;
  }
  Bytes crate;
  const std::shared_ptr<const state::View> view = holdings_.store.view();
  for (; residence.next_piece <= last->number; ++residence.next_piece) {
    const state::Key key = stash_key(event, residence.next_piece);
    append(crate, inventory::get_stored(*view, key, "a lost piece of a move"));
    // It may hold payloads, which may be erased later.
    const bool on_disk = unsaved_.erase({event, residence.next_piece}) == 0;
    on_disk ? holdings_.store.shred(key) : holdings_.store.erase(key);
  }
  stashed.erase(stashed.begin(), last + 1);
  return crate;
}

MoveProblem Arrivals::unpack(api::EventId event, Residence& residence, ByteView crate,
                             Stamp stamp) {
  tenants::Tenant& tenant = holdings_.tenants.of(event);
  tenants::Item item;
  api::EventId addressee = event;
  for (Reader reader(crate); !reader.done();) {
    if (!reader.get(item)) return MoveProblem::kMismatch;
    if (const auto* complete = std::get_if<tenants::Complete>(&item))
      return start(event, residence, *complete, stamp);
    if (std::holds_alternative<tenants::Whole>(item)) holdings_.group.note_arrival();
    if (tenants::Chore chore = tenant.receive(item, addressee)) chores_.push_back(std::move(chore));
  }
  // A first read sorts all recent writes. Left until the event starts, that could be millions.
  std::ignore = holdings_.store.view()->get(stash_key(event, UINT64_MAX));
  return MoveProblem::kNone;
}

MoveProblem Arrivals::start(api::EventId event, Residence& residence,
                            const tenants::Complete& complete, Stamp stamp) {
  if (format_3::is_banned(standing_, residence.peer, event)) return MoveProblem::kNotOpen;
  if (!holdings_.tenants.of(event).is_complete(complete)) {
    TESSERA_MARK("copy differs");
    return MoveProblem::kMismatch;
  }
  if (!clocks_agree(complete.frozen_at.time, stamp.time)) {
    // The clocks agreed when the copy began, so this is more likely to be late than they to be off.
    return stamp.time > complete.frozen_at.time ? MoveProblem::kInterrupted : MoveProblem::kClocks;
  }
  ++residence.epoch;
  residence.pinned = complete.pinned;
  standing_.admit(event, residence, complete.frozen_at, stamp);
  holdings_.resume(event, residence, complete.frozen_at, stamp);
  holdings_.meter.start_at(event, complete.rate);
  return MoveProblem::kNone;
}

}  // namespace tessera::moves
