#include "tessera/replication/replica/status_sender.h"

#include "tessera/base/hooks.h"

namespace tessera::replica {
namespace {

// News that no request waits for rides on the next report, or goes after this.
constexpr Duration kLazyDelay = 2ms;
// Urgent news too leaves no more often than this, to bound the datagrams.
constexpr Duration kMinGap = 100us;
// Bounds the offers to a leader that orders nothing at all.
constexpr Duration kFreshOfferGap = 1ms;

}  // namespace

Readiness StatusSender::readiness() const {
  const Readiness proven = from_.node.readiness();
  if (hangs_.stuck()) return std::min(proven, Readiness::kMayVote);
  if (proven < Readiness::kProven || context_.leader == kNoReplica || !hangs_.cause().empty())
    return proven;
  const std::optional<Index> missed = roster_.commit_on_return();
  const Index applied = from_.applier.applied();
  const bool caught_up =
      !context_.lags() && missed && applied >= *missed &&
      lead(roster_[context_.leader].status.commit, applied) <= context_.settings.catch_up_entries &&
      from_.log.term_at(context_.commit) == context_.term;
  const bool fit = context_.votes() && !context_.draining && !context_.in_doubt;
  return caught_up && fit ? Readiness::kReady : proven;
}

wire::Status StatusSender::status() const {
  const Readiness own = readiness();
  const consensus::Follower* follower = from_.node.follower();
  const auto microseconds = [](Duration wait) {
    return static_cast<uint32_t>(std::min<int64_t>(wait.count(), UINT32_MAX));
  };
  // A repair now and then is no queue.
  const bool queued = from_.repair.starved() || context_.at_disks_pace;
  const Duration to_append = follower != nullptr && queued ? follower->wait() : 0us;
  return {.serial = sent_.serial + 1,
          .clock = context_.wall_clock,
          .members_since = context_.membership.since,
          .leader = context_.leader,
          .catching_up = context_.catching_up,
          .draining = context_.draining,
          .abstains = own < Readiness::kMayVote,
          .open = from_.door.open(),
          .intake_wait_us = microseconds(roster_.paths().intake_wait()),
          .work_wait_us = microseconds(to_append + from_.applier.wait()),
          .strain_us = microseconds(strain()),
          .last = from_.log.last(),
          .last_term = from_.log.term_at(from_.log.last()),
          .base = from_.log.base(),
          .received = follower != nullptr ? follower->received() : Index{},
          .appended = from_.node.matched(),
          .matched = from_.node.acknowledged(),
          .commit = context_.commit,
          .applied = from_.applier.applied(),
          .replied = from_.duty.replied(from_.applier.applied()),
          .keep_after = from_.catch_up.keep_after(),
          .probes_against = from_.duty.probes_against(),
          .readiness = own,
          .damaged = context_.damaged,
          .dispute = from_.agreement.dispute(),
          .sale_key = context_.sale_key,
          .second_sale_key =
              context_.format >= wire::kRestFormat ? context_.second_sale_key : uint16_t{0},
          .delay_us = context_.format >= wire::kDelayFormat
                          ? std::optional<uint16_t>(roster_.paths().mean_delay().count())
                          : std::nullopt};
}

bool StatusSender::has_work() const {
  if (context_.now <= context_.busy_until || context_.format < wire::kRestFormat) return true;
  const Index last = from_.log.last();
  const bool done = context_.solid == last && from_.node.acknowledged() == last &&
                    from_.applier.applied() == last && from_.duty.owed() == 0 &&
                    from_.pool.oldest_unordered() == kNever;
  const bool sound = readiness() == Readiness::kReady && from_.door.open() &&
                     roster_.grant_is_live() && !context_.damaged && !from_.agreement.dispute().own;
  const bool changes = context_.guests_place != kNoReplica || context_.pledged != context_.format;
  return !done || !sound || changes || !roster_.clocks().agreed();
}

Activity StatusSender::follow_activity() {
  const Activity may = has_work() ? Activity::kBusy : roster_.rest_allowed();
  if (may == Activity::kBusy) roster_.end_excuses();
  if (may < context_.activity) {
    TESSERA_MARK("replica wakes");
    context_.activity = may;
    due_ = std::min(due_, sent_at_ + least_gap());
  }
  // Those that rest send together, so that one wake-up serves for several statuses.
  if (context_.activity == Activity::kResting)
    due_ = due_ - context_.now <= context_.settings.heartbeat ? context_.now : due_;
  return may;
}

Duration StatusSender::strain() const {
  return from_.log.sync_time() + roster_.paths().mean_queue_from(roster_.all_alive());
}

// An entry normally names a body within half a round trip and one entry gap of its arrival.
Duration StatusSender::offer_age() const {
  return roster_.round_trip() * 3 / 4 + context_.settings.entry_gap + 500us;
}

Instant StatusSender::offers_due() {
  if (context_.leads() || context_.leader == kNoReplica || context_.catching_up) return kNever;
  const Instant oldest = from_.pool.oldest_unordered();
  if (oldest == kNever) return kNever;
  // A body that stays unordered is offered less and less often.
  const Duration gap = std::min((context_.now - oldest) / 2, context_.settings.heartbeat);
  const Instant again = std::max(oldest + offer_age(), offered_ + gap);
  // New ones do not wait for that, or a client that cannot reach the leader would fall behind.
  const Instant fresh = from_.pool.oldest_unoffered();
  if (fresh == kNever) return again;
  return std::min(again, std::max(fresh + offer_age(), offered_ + kFreshOfferGap));
}

// At full pace, statuses alone would fill a slow link, and its queue would never drain.
ReplicaSet StatusSender::audience() {
  const ReplicaSet open = roster_.open() | only(context_.leader);
  if (context_.membership.is_quorum(open) && context_.now < told_all_ + slow_gap()) {
    return open & context_.others();
  }
  told_all_ = context_.now;
  return context_.others();
}

Duration StatusSender::least_gap() const {
  return std::clamp<Duration>(1000us * roster_.grant().grant.commit_ms / 32, kMinGap, slow_gap());
}

void StatusSender::tell_guest() {
  if (context_.guests_place == kNoReplica || context_.now < told_guest_ + slow_gap()) return;
  told_guest_ = context_.now;
  post_.to_guest(sent_);
}

// All else in a status makes good the loss of the one before. So its copies are told three times.
void StatusSender::repeat_recent(std::vector<wire::EntryBodies>& logged) {
  std::vector<wire::EntryBodies> news = logged;
  for (const auto& earlier : logged_lately_)
    logged.insert(logged.end(), earlier.begin(), earlier.end());
  logged.resize(std::min(logged.size(), wire::Status::kMaxLogged));
  logged_lately_ = {std::move(news), std::move(logged_lately_.front())};
}

void StatusSender::send(Activity activity) {
  const bool room = from_.applier.log_has_room();
  hangs_.look(room);
  wire::Status next = status();
  next.activity = context_.activity = activity;
  next.log_full = !room;
  next.hears = roster_.all_alive();
  next.queue_ms = std::min<int64_t>(roster_.own_queue() / 1ms, UINT16_MAX);
  next.relayed_clients = from_.intake.relayed_clients();
  next.grant = roster_.grant();
  next.commit_chain = from_.log.chain_at(context_.commit);
  next.last_era = from_.log.chain_at(next.last).era;
  next.solid = context_.solid;
  next.spilled = from_.applier.spilled();
  next.state = from_.agreement.state_at(next.applied);
  roster_.stamp(next);
  sent_ = next;
  tell_guest();
  if (consensus::Follower* follower = from_.node.follower()) {
    next.resend_from = follower->take_resend_request();
  }
  next.logged = from_.keeping.take_news(wire::Status::kMaxLogged);
  repeat_recent(next.logged);
  next.wanted = from_.duty.take_wanted(wire::Status::kMaxWanted);
  if (offers_due() <= context_.now) {
    offered_ = context_.now;
    next.offers = from_.pool.unordered_for(offer_age(), wire::Status::kMaxOffers);
  }
  post_.to_peers(audience(), std::move(next));
  sent_at_ = context_.now;
  due_ = context_.now +
         (activity == Activity::kResting ? roster_.rest_gap() : context_.settings.heartbeat);
}

void StatusSender::poll() {
  const Activity activity = follow_activity();
  const consensus::Follower* follower = from_.node.follower();
  const auto has_lists = [&] { return from_.keeping.has_news() || from_.duty.has_wanted(); };
  if (from_.node.acknowledged() != sent_.matched || has_lists() ||
      (follower != nullptr && follower->wants_resend()) || context_.draining != sent_.draining ||
      context_.catching_up != sent_.catching_up || context_.leader != sent_.leader ||
      from_.door.open() != sent_.open || from_.agreement.dispute() != sent_.dispute ||
      (context_.leads() && (roster_.grant().grant.open != sent_.grant.grant.open ||
                            roster_.grant().under_way != sent_.grant.under_way))) {
    due_ = std::min(due_, sent_at_ + least_gap());
  } else if (from_.duty.take_changed()) {
    due_ = std::min(due_, context_.now + std::max(kLazyDelay, least_gap()));
  }
  if (std::min(due_, offers_due()) <= context_.now) {
    from_.duty.take_changed();
    do {
      send(activity);
    } while (has_lists());
  }
  context_.wake_at(std::min(due_, std::max(offers_due(), context_.now + kMinGap)));
}

}  // namespace tessera::replica
