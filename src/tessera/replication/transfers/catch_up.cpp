#include "tessera/replication/transfers/catch_up.h"

#include "tessera/base/hooks.h"

namespace tessera::transfers {
namespace {

// Longer than it takes to time out on every other peer, or two bad ones would take turns.
constexpr Duration kShunTime = 5s;
constexpr uint32_t kMaxEntriesPerChunk = 4096;
// How long a leader waits for a replica that is fetching entries. A foothold would cost it a
// snapshot.
constexpr Duration kEntriesPatience = 750ms;
// The same after a slow election, counted from the last commit.
constexpr Duration kLongestStandstill = 1s;
// After this much of the wait, its pace on a full link is known.
constexpr Duration kPaceShows = 200ms;
constexpr Duration kLongestSnapshotDelay = 1500ms;
// An entry may wait one round trip for a free slot, and takes another to come.
constexpr int kTripsBehind = 2;

// A foothold cuts a replica off from its own state, so only a sound peer can make it whole again.
// With none at hand, it is worth that only if some peer can answer clients and none has the entries
// after `held`.
bool foothold_is_worth_a_state(const peers::Context& context, const peers::Roster& roster,
                               Index held, Index point) {
  bool any_answers = false;
  bool any_has_entries = false;
  for (ReplicaId id = 0; id < context.size(); ++id) {
    if (id == context.id || !roster.heard_lately(id)) continue;
    const wire::Status& peer = roster[id].status;
    // One that is behind as well may be about to take the same foothold.
    const bool answers = !peer.hollow() && peer.last >= point;
    if (answers && !peer.damaged) return true;
    any_answers |= answers;
    any_has_entries |=
        (context.hollow ? peer.base : peer.gives_after()) <= held && peer.commit > held;
  }
  return any_answers && !any_has_entries;
}

}  // namespace

CatchUp::Phase CatchUp::phase() const {
  if (priority_ == Priority::kEntries) return Phase::kEntriesFirst;
  if (std::holds_alternative<Installing>(snapshot_)) return Phase::kInstalling;
  if (std::holds_alternative<SnapshotFetch>(snapshot_)) return Phase::kSnapshot;
  return context_.hollow ? Phase::kNeedsSnapshot : Phase::kEntries;
}

void CatchUp::drop_fetch() {
  if (fetch() == nullptr) return;
  snapshot_ = std::monostate{};
  snapshots_.discard_staged();
}

std::optional<Index> CatchUp::best_commit() const {
  // Chasing a peer that is further on, but out of reach, would keep a new leader from its quorum.
  const ReplicaId leader = context_.leader;
  if (leader < context_.size() && roster_.alive(leader) &&
      roster_[leader].status.leader == leader) {
    return roster_[leader].status.commit;
  }
  std::optional<Index> best;
  if (context_.size() == 1) best = context_.commit;  // Its tutor may be gone.
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    if (id != context_.id && roster_.heard_within(id, context_.settings.election_timeout * 2)) {
      best = std::max(best.value_or(Index{}), roster_[id].status.commit);
    }
  }
  return best;
}

Index CatchUp::keep_after() const {
  if (const auto* installing = std::get_if<Installing>(&snapshot_)) return installing->index;
  // Until the snapshot's index is known, everything is asked to stay.
  if (const auto* fetch = std::get_if<SnapshotFetch>(&snapshot_)) {
    return fetch->index().value_or(Index{});
  }
  return taken_;
}

void CatchUp::restart_at(Index next) {
  slots_.clear();
  next_ = next;
  taken_ = next - 1;
}

bool CatchUp::on_foothold(ReplicaId leader, Term term, const wire::Foothold& foothold,
                          bool starved) {
  const std::optional<CheckpointMeta>& point = foothold.point;
  if (point && (point->membership.size() != context_.size() || point->term > term)) return false;
  if (term != context_.term || node_.follower() == nullptr) return true;
  if (context_.now > calls_.until) calls_ = {.since = context_.now, .last_then = log_.last()};
  calls_.until = context_.now + roster_.word_lasts();
  // One that is too few entries behind for a catch-up may still need seconds to repair them.
  if (point && (context_.catching_up || (starved && !log_.reaches(*point)))) {
    take_foothold(leader, *point);
  } else if (point && context_.hollow && point->index <= context_.commit) {
    state_.skip_to(*point);
  }
  return true;
}

bool CatchUp::out_of_time(Index goal) const {
  const Duration waited = context_.now - calls_.since;
  if (waited >= kEntriesPatience || context_.now >= roster_.commit_moved() + kLongestStandstill)
    return true;
  // On a full link the pace will not rise, so there is no point in waiting if twice it falls short.
  return waited >= kPaceShows && roster_.paths().stays_queued() &&
         2 * lead(log_.last(), calls_.last_then) * (kEntriesPatience / 1ms) <
             lead(goal, calls_.last_then) * (waited / 1ms);
}

void CatchUp::take_foothold(ReplicaId leader, const CheckpointMeta& point) {
  const bool reached = log_.reaches(point);
  const bool fetches_state =
      context_.catching_up &&
      (context_.hollow || !std::holds_alternative<std::monostate>(snapshot_));
  if (!reached && !fetches_state && !out_of_time(point.index)) return;
  // One that has put a damaged state aside may yet go back to it.
  const bool has_a_state = !context_.hollow || context_.damaged;
  if (!reached && has_a_state &&
      !foothold_is_worth_a_state(context_, roster_, have(*node_.follower()), point.index)) {
    return;
  }
  node_.follower()->drop_window();
  if (!state_.skip_to(point)) return;
  if (!reached) {
    TESSERA_MARK("foothold taken");
    snapshot_due_ = context_.now + kLongestSnapshotDelay;
    context_.observer.note("the group needs this replica, so it goes on ahead of its state");
    if (phase() != Phase::kSnapshot) restart_at(point.index + 1);
    decide(*node_.follower());  // Entries may follow in this turn.
  } else if (fetch() != nullptr && !context_.hollow) {
    shunned_until_[leader] = {};  // It has the entries after the point.
  }
}

Index CatchUp::have(const consensus::Follower& follower) const {
  const bool fetching = context_.hollow ? phase() == Phase::kEntriesFirst : context_.catching_up;
  return fetching ? std::max(taken_, context_.commit) : follower.plausible();
}

// This may be the only replica with a whole state that clients hear.
bool CatchUp::trails_unheard_leader(Index held, Index goal) {
  bool others_led = false;
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    const ReplicaId leader = roster_[id].status.leader;
    others_led |= roster_.alive(id) && leader < context_.size() && !roster_.alive(leader);
  }
  if (context_.leader != kNoReplica || !others_led || context_.hollow) {
    round_ = {};
  } else if (round_.due == kNever || held < round_.goal) {
    // If that leader has died, the others notice within this time.
    round_.due = context_.now + 2 * context_.settings.election_timeout;
  } else if (context_.now >= round_.due && held < goal) {
    TESSERA_MARK("catch-up with no leader heard");
    round_.goal = goal;
  }
  return held < std::min(round_.goal, goal);
}

// A transfer that does not outrun the log by far may never end.
void CatchUp::watch_pace(Index held, Index goal) {
  if (!context_.lags()) slots_.reset_width();
  const bool fetches =
      context_.catching_up && (phase() == Phase::kEntries || phase() == Phase::kEntriesFirst);
  if (fetches && context_.now < lap_.began + kLapTime) return;
  if (fetches && lead(held, lap_.held) < 2 * lead(goal, lap_.goal)) slots_.widen();
  lap_ = {context_.now, held, goal};
}

void CatchUp::watch_flow(Index goal) {
  // A group that waits for this replica does not run away from it.
  const bool flows = context_.leader != kNoReplica && context_.now > calls_.until &&
                     context_.now < roster_.commit_moved() + roster_.word_lasts();
  if (!flows || flow_.since == Instant::min()) flow_ = {context_.now, goal};
  if (const Duration time = context_.now - flow_.since; time >= kLapTime) {
    flow_ = {context_.now, goal, static_cast<double>(lead(goal, flow_.goal)) / time.count()};
  }
}

uint64_t CatchUp::entries_on_the_way() const {
  return static_cast<uint64_t>(flow_.entries_per_us * (kTripsBehind * roster_.distance()).count());
}

void CatchUp::decide(consensus::Follower& follower) {
  const Index held = have(follower);
  const std::optional<Index> heard = best_commit();
  if (!heard) return;  // Their statuses may only be queued behind the pieces.
  const Index goal = *heard;
  watch_pace(held, goal);
  watch_flow(goal);
  behind_ = lead(goal, held);
  const ReplicaId guide = context_.leader != kNoReplica ? context_.leader : context_.witness;
  const bool out_of_reach = behind_ > 0 && guide != kNoReplica && roster_[guide].status.base > held;
  const uint64_t limit = context_.settings.catch_up_entries;
  const uint64_t on_the_way = entries_on_the_way();
  const uint64_t allowed = context_.catching_up             ? limit / 8 + on_the_way
                           : context_.now < settling_until_ ? limit + 2 * on_the_way
                                                            : limit;
  // No leader sends entries to a successor, so it goes on fetching them.
  const bool wanted =
      trails_unheard_leader(held, goal) || out_of_reach || behind_ > allowed || context_.tutored;
  if (wanted == context_.catching_up) return;
  context_.catching_up = wanted;
  settling_until_ = context_.now + 4 * kTripsBehind * roster_.distance();
  follower.drop_window();
  if (context_.hollow) return;
  context_.observer.note(wanted ? "catching up" : "caught up");
  if (wanted) TESSERA_MARK("catch-up started");
  drop_fetch();
  restart_at(held + 1);
}

template <class Able>
ReplicaId CatchUp::pick_source(Able able) {
  ReplicaId best = kNoReplica;
  std::tuple<Instant, bool, bool> best_rank;
  const ReplicaSet trailing =
      ~roster_.paths().prompt_among(roster_.all_alive() & context_.others());
  for (size_t step = 1; step <= context_.sources(); ++step) {
    const auto id = static_cast<ReplicaId>((last_source_ + step) % context_.sources());
    if (id == context_.id || !roster_.alive(id) || !able(roster_[id].status)) continue;
    const bool busy = contains(trailing, id) || roster_[id].status.lags();
    const std::tuple rank(std::max(shunned_until_[id], context_.now), busy, id == context_.leader);
    if (best == kNoReplica || rank < best_rank) {
      best = id;
      best_rank = rank;
    }
  }
  if (best != kNoReplica) last_source_ = best;
  return best;
}

void CatchUp::take_entries(consensus::Follower& follower, const wire::EntriesChunk& chunk,
                           ByteView bytes) {
  const size_t size = bytes.size();
  Reader reader(bytes);
  Term previous_term{};
  Chain previous_chain;
  if (!reader.get(previous_term, previous_chain)) return restart_at(chunk.first);
  if (log_.contradicts(chunk.first - 1, previous_term, previous_chain)) {
    context_.split = chunk.first - 1;
    return restart_at(chunk.first);
  }
  if (chunk.first - 1 > context_.commit &&
      !log_.has(chunk.first - 1, previous_term, previous_chain)) {
    TESSERA_MARK("catch-up found a stale tail");
    follower.note_conflict();
    return restart_at(context_.commit + 1);
  }
  uint32_t count = 0;
  for (bytes = reader.rest(); !bytes.empty(); ++count) {
    auto stored = wire::take_stored_entry(bytes);
    if (!stored || !stored->entry.valid(context_.size()) || stored->entry.term > context_.term) {
      ++context_.counters.malformed;
      break;
    }
    if (log_.contradicts(chunk.first + count, stored->entry)) {
      context_.split = chunk.first + count;
      break;
    }
    follower.adopt(std::move(*stored), chunk.first + count);
  }
  taken_ = chunk.first + count - 1;
  entry_bytes_ = size / std::max(count, 1U) + 1;
  most_entries_ = std::min(2 * chunk.count, kMaxEntriesPerChunk);
  if (count != chunk.count) restart_at(taken_ + 1);
}

bool CatchUp::offers_entries(const wire::Status& peer) const {
  return peer.gives_after() < next_ && peer.commit >= next_;
}

// Only one peer has spilled the entries, and a hiccup there must not cost a whole snapshot.
bool CatchUp::awaits_spill() const {
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    const wire::Status& peer = roster_[id].status;
    if (roster_.heard_lately(id) && offers_entries(peer) && peer.base >= next_) {
      return context_.now < wanting_since_ + kShunTime;
    }
  }
  return false;
}

// Not from a peer that had just failed when the snapshot began, or a long one would never end.
bool CatchUp::entries_turned_up(const SnapshotFetch& fetch) const {
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    if (id != context_.id && roster_.alive(id) && offers_entries(roster_[id].status) &&
        shunned_until_[id] <= fetch.began()) {
      return true;
    }
  }
  return false;
}

bool CatchUp::offers_snapshot(const wire::Status& peer) const {
  return !peer.lags() && !peer.damaged &&
         (context_.hollow ? peer.applied >= log_.base() : peer.gives_after() >= next_);
}

ReplicaId CatchUp::snapshot_source() {
  return pick_source([&](const wire::Status& peer) { return offers_snapshot(peer); });
}

uint64_t CatchUp::snapshot_bytes_due() {
  if (std::holds_alternative<Installing>(snapshot_)) return 0;
  if (const SnapshotFetch* fetching = fetch(); fetching != nullptr && fetching->bytes() > 0) {
    listed_bytes_ = fetching->bytes();
    return fetching->bytes_left();
  }
  if (listed_bytes_ > 0) return listed_bytes_;
  // A start has freed what was staged. Until a peer has told the size, all that may be needed
  // again.
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    if (id != context_.id && roster_.alive(id) && offers_snapshot(roster_[id].status))
      return UINT64_MAX;
  }
  return 0;
}

void CatchUp::fetch_entries(consensus::Follower& follower, bool room) {
  while (room) {
    const auto fetched = slots_.take();
    if (!fetched) break;
    wanting_since_ = context_.now;
    take_entries(follower, std::get<wire::EntriesChunk>(fetched->chunk), fetched->bytes);
  }
  const auto comes_before = [&](ReplicaId id, ReplicaId failed) {
    return id != kNoReplica && shunned_until_[id] < shunned_until_[failed];
  };
  bool entries_on_offer = false;
  while (slots_.has_free()) {
    const ReplicaId source =
        pick_source([&](const wire::Status& peer) { return offers_entries(peer); });
    entries_on_offer = source != kNoReplica;
    // The peers that still hold the entries may be heard and yet be out of reach. So they take
    // turns with those that have a snapshot, even if those have failed too.
    if (!entries_on_offer || (!trusted(source) && comes_before(snapshot_source(), source))) break;
    const uint64_t fit =
        std::clamp<uint64_t>(slots_.chunk_bytes() / entry_bytes_, 1, most_entries_);
    const auto count = static_cast<uint32_t>(
        std::min<uint64_t>(fit, lead(roster_[source].status.commit + 1, next_)));
    slots_.fetch(source, wire::EntriesChunk{next_, count, slots_.enough_bytes()});
    next_ = next_ + count;
  }
  if (slots_.used() == 0 && slots_.has_free() && phase() == Phase::kEntries && !awaits_spill()) {
    begin_snapshot(entries_on_offer);
  }
}

void CatchUp::begin_snapshot(bool entries_on_offer) {
  const ReplicaId source = snapshot_source();
  if (source == kNoReplica || context_.now < context_.no_snapshot_until) return;
  context_.observer.note("fetching a snapshot");
  const bool last_resort = !trusted(source) && !entries_on_offer;
  snapshot_.emplace<SnapshotFetch>(context_, roster_, slots_, snapshots_, source, last_resort);
}

void CatchUp::fetch_snapshot(SnapshotFetch& fetch) {
  auto staged = context_.hollow ? fetch.poll(log_.base(), context_.commit) : fetch.poll({}, {});
  if (!staged) return;
  if (log_.contradicts(staged->second)) {
    context_.split = log_.last();
    return drop_fetch();
  }
  const Index index = staged->second.index;
  const auto installed = std::bind_front(&CatchUp::on_installed, this, fetch.source());
  if (context_.hollow || index > context_.commit) {
    snapshots_.trust_staged(fetch.checked());
    if (!log_.vote_synced() ||
        !state_.install(std::move(staged->first), std::move(staged->second), installed)) {
      return;
    }
    snapshot_ = Installing{index};
  } else {
    drop_fetch();
  }
  restart_at(context_.commit + 1);
}

void CatchUp::on_installed(ReplicaId source, bool whole) {
  snapshot_ = std::monostate{};
  if (consensus::Follower* follower = node_.follower()) follower->drop_window();
  restart_at(context_.commit + 1);
  if (whole) return;
  context_.observer.note("discarded a damaged snapshot from replica " + std::to_string(source));
  shunned_until_[source] = context_.now + kShunTime;
  post_.to_peers(only(source), wire::SnapshotRefused{});
}

bool CatchUp::in_reach(const consensus::Follower& follower) const {
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    const wire::Status& peer = roster_[id].status;
    if (roster_.alive(id) && peer.base <= have(follower) && peer.commit > have(follower))
      return true;
  }
  return false;
}

// The quorum waits for a hollow replica's entries, but not for its snapshot. Once the disk has no
// room for both, only the snapshot lets the log go on.
void CatchUp::share_slots(const consensus::Follower* follower) {
  const bool called = context_.hollow && context_.catching_up && context_.now <= calls_.until;
  const bool log_may_grow = context_.hollow && state_.keep_free(snapshot_bytes_due());
  const bool wanted = called && log_may_grow && follower != nullptr && in_reach(*follower);
  const Priority priority = wanted ? Priority::kEntries : Priority::kState;
  if (std::exchange(priority_, priority) == priority) return;
  if (wanted) TESSERA_MARK("snapshot paused for entries");
  restart_at((follower != nullptr ? follower->plausible() : context_.commit) + 1);
  if (fetch() != nullptr) fetch()->rewind();
}

void CatchUp::review_snapshot(const SnapshotFetch& fetch) {
  if (!fetch.viable() && !TESSERA_PLANTED("no_transfer_fencing")) {
    TESSERA_MARK("snapshot source lost");
    shunned_until_[fetch.source()] = context_.now + kShunTime;
  } else if (!context_.hollow && entries_turned_up(fetch)) {
    TESSERA_MARK("snapshot given up for entries");
  } else {
    return;
  }
  drop_fetch();
  restart_at(next_);
}

void CatchUp::note_headway() {
  using enum Headway::Stage;
  Headway headway{.stage = context_.hollow ? kSnapshot : kEntries, .entries_behind = behind_};
  if (const SnapshotFetch* fetching = fetch()) {
    headway = {kSnapshot, fetching->bytes(), fetching->bytes_left(), behind_};
  } else if (std::holds_alternative<Installing>(snapshot_)) {
    headway.stage = kInstall;
  }
  forecast_.note(context_.now, context_.lags() ? headway : Headway{});
}

bool CatchUp::has_a_source() const {
  for (ReplicaId id = 0; id < context_.sources(); ++id) {
    const wire::Status& peer = roster_[id].status;
    if (id != context_.id && roster_.alive(id) && contains(peer.hears, context_.id) && !peer.lags())
      return true;
  }
  return false;
}

void CatchUp::poll(bool room) {
  consensus::Follower* follower = node_.follower();
  const bool installing = std::holds_alternative<Installing>(snapshot_);
  if (follower != nullptr && (!installing || context_.hollow)) decide(*follower);
  share_slots(follower);
  note_headway();
  if (!context_.catching_up || phase() != Phase::kEntries || !room) wanting_since_ = context_.now;
  context_.pulls.set_transferring(slots_.used() > 0);
  // Only a follower catches up, but a hollow replica may also stand and lead.
  if (phase() == Phase::kInstalling || !context_.lags()) return slots_.end_stall();

  if (!has_a_source()) slots_.end_stall();
  const bool waiting =
      phase() == Phase::kSnapshot ? fetch()->awaits_source() : phase() == Phase::kEntries && room;
  if (const auto failure = slots_.poll(waiting)) {
    restart_at(taken_ + 1);
    if (phase() == Phase::kSnapshot) fetch()->resume(failure->refused);
    if (failure->timed_out && !(phase() == Phase::kEntries && awaits_spill()))
      shunned_until_[failure->source] = context_.now + kShunTime;
  }
  next_ = std::max(next_, context_.commit + 1);
  if (phase() == Phase::kSnapshot) review_snapshot(*fetch());
  if (phase() == Phase::kEntries || phase() == Phase::kEntriesFirst) {
    if (follower != nullptr) fetch_entries(*follower, room);
  } else if (phase() == Phase::kNeedsSnapshot &&
             (context_.commit > log_.base() || !room || context_.due(snapshot_due_))) {
    begin_snapshot(false);
  }
  if (phase() == Phase::kSnapshot) fetch_snapshot(*fetch());
}

}  // namespace tessera::transfers
