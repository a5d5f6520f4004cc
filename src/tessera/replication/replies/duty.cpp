#include "tessera/replication/replies/duty.h"

#include <numeric>

#include "tessera/base/hooks.h"
namespace tessera::replies {
namespace {

// A standby waits a round trip and this for the replier's word. A needless reply costs one small
// datagram, so it also covers a replier that is merely late.
constexpr Duration kStandbyMargin = 3ms;
// Shorter than a client's wait before it probes.
constexpr Duration kMaxStandbyDelay = 20ms;
// In entries. A replica that has just returned syncs well while it still replays its log for
// seconds.
constexpr uint64_t kStandbyBacklog = 128;
// How long a healthy keeper gets before a spare fetches the payload too. It covers one repair.
constexpr Duration kKeeperPatience = 15ms;
// After this, a reply that still waits for copies no longer holds up this replier's queue. A few
// bodies that their clients have given up on would otherwise stop all ordering until they expire.
constexpr Duration kCreditPatience = 50ms;
// Extras stay for repair at least this long after apply, and until they have a majority.
constexpr Duration kExtraLife = 100ms;
constexpr size_t kAnswerBytes = 64 * kMiB;
// Probes past this many debts are ignored.
constexpr size_t kMaxDebts = 8192;

uint64_t clients_bodies(const consensus::HeldEntry& entry) {
  uint64_t bodies = 0;
  for (size_t i = 0; i < entry.bodies.size(); ++i) {
    if (entry.bodies[i].origin.is_client()) bodies |= bit(i);
  }
  return bodies;
}

}  // namespace

// On slow disks it covers the syncs of a late keeper, or of a spare.
Duration Duty::answer_life() const { return std::max(wire::kAnswerLife, 2 * keeping_.sync_time()); }

// An extra that is here can be copied, however slow the disks. Sending it again would take longer.
Duration Duty::copies_patience(const consensus::HeldEntry& entry, uint64_t bodies) const {
  bool here = true;
  for_each_body(bodies, [&](size_t i) { here = here && entry.held[i]->content.has_extra(); });
  return here ? answer_life() : kCopiesPatience;
}

uint64_t Duty::share_of(const consensus::HeldEntry& entry) const {
  uint64_t bodies = entry.live && entry.replier == context_.id ? clients_bodies(entry) : 0;
  for (size_t i = 0; i < entry.bodies.size(); ++i) {
    if (relay_.packed_here(entry.bodies[i])) bodies |= bit(i);
  }
  return bodies;
}

void Duty::on_applied(AppliedEntry applied) {
  auto recent = std::make_shared<Recent>(Recent{std::move(applied), context_.now, sizeof(Recent)});
  for (const BodyAnswers& body : recent->bodies) {
    recent->bytes += sizeof body + body.writes.parcel.capacity();
  }
  recent_bytes_ += recent->bytes;
  owe(recent, share_of(*recent->entry), Cause::kAssigned);
  changed_ |= recent->entry->replier == context_.id;
  recent_.push_back(std::move(recent));
}

void Duty::owe(const std::shared_ptr<Recent>& recent, uint64_t bodies, Cause cause) {
  if (bodies == 0 || !context_.votes()) return;
  const Duration patience = kKeeperPatience * (full() ? 4 : 1);
  recent->owed |= bodies;
  debts_.push_back({recent, bodies, cause, context_.now, context_.now + patience});
}

bool Duty::on_probe(const bodies::Body& body) {
  const auto found = std::ranges::lower_bound(
      recent_, body.index, {}, [](const auto& recent) { return recent->entry->index; });
  if (found == recent_.end()) return false;
  const consensus::HeldEntry& entry = *(*found)->entry;
  const auto held = std::ranges::find(entry.held, &body, &bodies::BodyPtr::get);
  if (held == entry.held.end()) return false;
  if (roster_[entry.replier].status.replied >= entry.index) {
    ++probes_against_[entry.replier];
    changed_ = true;
  }
  const uint64_t probed = bit(held - entry.held.begin());
  if (debts_.size() < kMaxDebts) owe(*found, probed & ~(*found)->owed, Cause::kProbe);
  return true;
}

void Duty::count_reply(Cause cause) {
  Counters& counters = context_.counters;
  ++counters.replies;
  if (context_.leads()) ++counters.replies_as_leader;
  if (cause == Cause::kStandby) ++counters.standby_replies;
  if (cause == Cause::kProbe) ++counters.probe_replies;
}

Stages Duty::stages_of(const Debt& debt, const bodies::Body& body) const {
  const Recent& recent = *debt.recent;
  const consensus::EntryTimes& times = recent.entry->times;
  Stages stages;
  Instant began = std::min(body.first_seen, times.named);
  const auto end = [&](Stage stage, Instant at) {
    at = std::max(began, std::min(at, stage < Stage::kApply ? times.committed : context_.now));
    stages[stage] = std::min<int64_t>((at - std::exchange(began, at)).count(), UINT32_MAX);
  };
  end(Stage::kEntry, times.named);
  end(Stage::kAppend, times.appended);
  end(Stage::kLog, times.log_synced);
  end(Stage::kMark, times.synced);
  end(Stage::kCommit, times.committed);
  end(Stage::kApply, recent.applied);
  // A stand-in that can answer as soon as it is called on has not waited for any keeper.
  const bool was_ready = debt.cause != Cause::kAssigned && debt.judged == 1;
  end(was_ready && context_.format >= wire::kDelayFormat ? Stage::kResend : Stage::kKeeper,
      context_.now);
  return stages;
}

bool Duty::pay(Debt& debt) {
  const consensus::EntryPtr& entry = debt.recent->entry;
  Recent& recent = *debt.recent;
  if (std::exchange(recent.judged_in, polls_) != polls_) {
    recent.safe = keeping_.safe(*entry);
    recent.orphans = keeping_.orphans(*entry);
  }
  ++debt.judged;
  const uint64_t safe = recent.safe & debt.bodies;
  debt.bodies &= ~safe;
  recent.owed &= ~safe;
  for_each_body(safe, [&](size_t i) {
    const Stages stages = stages_of(debt, *entry->held[i]);
    for (auto stage = static_cast<size_t>(Stage::kEntry); stage < waits_.size(); ++stage) {
      waits_[stage].add(stages.us[stage]);
    }
    // Only the entry knows how many calls it has, so each of its bodies counts for an equal part.
    answer_waits_.add(std::accumulate(stages.us.begin(), stages.us.end(), uint64_t{0}),
                      std::max<size_t>(recent.requests / recent.bodies.size(), 1));
    courier_.deliver(entry->bodies[i], entry->held[i], debt.recent->bodies[i],
                     debt.cause == Cause::kAssigned, stages);
    count_reply(debt.cause);
  });
  if (debt.bodies == 0) return true;

  const Duration waited = context_.now - debt.since;
  if (waited >= std::min(kCopiesPatience, wire::kAnswerLife) &&
      waited >= copies_patience(*entry, debt.bodies)) {
    for_each_body(debt.bodies, [&](size_t i) {
      TESSERA_MARK("reply expired");
      ++context_.counters.replies_expired;
      courier_.give_up(entry->bodies[i]);
    });
    recent.owed &= ~debt.bodies;
    return true;
  }
  if (context_.due(debt.next_want) || (!debt.wanted && (recent.orphans & debt.bodies) != 0)) {
    debt.wanted = true;
    // Debts ask again in step, and less often when they are many. A status for each would fill the
    // slow link that they are waiting for.
    debt.next_want = context_.now + kKeeperPatience / 2 + (context_.now - debt.since) / 4 +
                     250us * debts_.size();
    debt.next_want += kKeeperPatience - debt.next_want.time_since_epoch() % kKeeperPatience;
    context_.wake_at(debt.next_want);
    wanted_.push_back({entry->index, entry->term, debt.bodies});
    keeping_.on_wanted(entry, debt.bodies);
  }
  return false;
}

ReplicaId Duty::standby_for(ReplicaId replier) const {
  for (size_t step = 1; step < context_.size(); ++step) {
    const auto id = static_cast<ReplicaId>((replier + step) % context_.size());
    const bool replays = lead(context_.commit, roster_[id].status.applied) > kStandbyBacklog;
    if (contains(roster_.repliers(), id) && !replays) return id;
  }
  return context_.leader;
}

void Duty::stand_by(size_t& watched, Duration delay, Index wire::Status::*progress) {
  for (; watched < recent_.size(); ++watched) {
    const std::shared_ptr<Recent>& recent = recent_[watched];
    const consensus::HeldEntry& entry = *recent->entry;
    if (!entry.live || entry.bodies.empty() || entry.replier == context_.id || recent->stood_in ||
        roster_[entry.replier].status.*progress >= entry.index) {
      continue;
    }
    if (!context_.due(recent->applied + delay)) return;
    if (standby_for(entry.replier) != context_.id || context_.settings.spread == Spread::kLeader) {
      continue;
    }
    TESSERA_MARK("standby reply");
    recent->stood_in = true;
    owe(recent, clients_bodies(entry), Cause::kStandby);
  }
}

void Duty::drop_extras() {
  for (; thinned_ < recent_.size(); ++thinned_) {
    const Recent& recent = *recent_[thinned_];
    if (context_.now < recent.applied + kExtraLife) return;
    const uint64_t safe = keeping_.safe(*recent.entry) & all_bodies(recent.bodies.size());
    for_each_body(safe, [&](size_t i) {
      bodies::Body& body = *recent.entry->held[i];
      if (body.index != recent.entry->index) return;
      body.extra_wanted_until = Instant::min();
      body.content.drop_extra();
    });
  }
}

void Duty::forget_old() {
  while (!recent_.empty() && (recent_bytes_ > kAnswerBytes ||
                              context_.now >= recent_.front()->applied + answer_life())) {
    const consensus::HeldEntry& entry = *recent_.front()->entry;
    entry.drop_extras();
    keeping_.forget_through(entry.index);
    recent_bytes_ -= recent_.front()->bytes;
    recent_.pop_front();
    for (size_t* count : {&seen_applied_, &seen_replied_, &thinned_}) *count -= *count > 0 ? 1 : 0;
  }
}

void Duty::poll() {
  // A replier that has applied an entry waits only for copies, as a standby would.
  const Duration margin = full() ? kMaxStandbyDelay : kStandbyMargin;
  const Duration delay = std::min(roster_.round_trip() + margin, kMaxStandbyDelay);
  stand_by(seen_applied_, roster_.grant().grant.second_replier ? 0us : delay,
           &wire::Status::applied);
  stand_by(seen_replied_, kMaxStandbyDelay, &wire::Status::replied);
  ++polls_;
  std::erase_if(debts_, [&](Debt& debt) {
    const bool settled = pay(debt);
    changed_ |= settled;
    return settled;
  });
  courier_.poll();
  drop_extras();
  forget_old();
}

Index Duty::replied(Index applied) const {
  const auto first = std::ranges::find_if(debts_, [&](const Debt& debt) {
    return debt.cause == Cause::kAssigned && context_.now < debt.since + kCreditPatience;
  });
  return first == debts_.end() ? applied : first->recent->entry->index - 1;
}

std::vector<wire::EntryBodies> Duty::take_wanted(size_t limit) {
  return take_front(wanted_, limit);
}

}  // namespace tessera::replies
