#include "tessera/replication/peers/roster.h"

#include <map>

namespace tessera::peers {
namespace {

// A replica that syncs this much later than the majority would spoil the tail as a keeper.
constexpr Duration kSlowLag = 20ms;
// It then rests this long, so that a slow one isn't tried again on every request.
constexpr Duration kSlowRest = 50ms;

}  // namespace

Roster::Roster(Context& context, Directory& directory)
    : context_(context),
      paths_(context),
      book_(directory),
      began_(context.now),
      last_turn_(context.now),
      first_us_(1 + (context.random() >> 23)) {}

bool Roster::replaced(const Peer& peer) const {
  const Membership& members = context_.membership;
  return members.members[peer.header.from].has_left(peer.header.name) &&
         !members.votes(peer.header.from, peer.header.incarnation) &&
         peer.status.members_since <= members.since && peer.header.from != context_.leader;
}

// Only the machine that has the name now gets this replica's statuses, and so can echo them.
bool Roster::displaced(const Peer& peer) const {
  const ReplicaId id = peer.header.from;
  const Peer& last = peers_[id];
  return peer.run != last.run && peer.header.name == last.header.name && !peer.is_recent() &&
         alive(id);
}

// Hosts may have different names for one place, and NAT may change its address. Then only the echo
// tells.
bool Roster::is_stray(const wire::PeerHeader& header, Run run, Address source) const {
  const Peer& known = peers_[header.from];
  const bool reached = known.answers && heard_lately(header.from) && !replaced(known);
  return (reached ? run != known.run : header.name != name(header.from)) &&
         source != address(header.from);
}

Readiness Roster::readiness(ReplicaId id) const {
  return votes(id) ? peers_[id].status.readiness.value_or(Readiness::kMayVote) : Readiness::kNoVote;
}

bool Roster::outdated(const wire::PeerHeader& header, Run run, const wire::Status& status) const {
  const Peer& peer = peers_[header.from];
  if (run == peer.run) return status.serial <= peer.status.serial;
  for (const auto& [earlier, serial] : peer.earlier_runs) {
    if (run == earlier && status.serial <= serial) return true;
  }
  // A replaced machine that runs on must not take turns with its successor. Nor may it shut out a
  // successor that leads, which alone can tell this replica of the change.
  if (status.leader == header.from && header.term == context_.term) return false;
  // Unless one of the two knows newer members, the name that the place has here decides.
  const auto claim = [&](NameTag under, Index members_since) {
    const Membership& members = context_.membership;
    return std::tuple(std::max(members_since, members.since),
                      !members.members[header.from].has_left(under),
                      members_since <= members.since && under == name(header.from));
  };
  return arrived_within(header.from, 3 * context_.settings.heartbeat) &&
         header.name != peer.header.name &&
         claim(header.name, status.members_since) <=
             claim(peer.header.name, peer.status.members_since);
}

ReplicaSet Roster::all_alive() const {
  ReplicaSet all = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (alive(id)) all |= only(id);
  }
  return all;
}

bool Roster::others_heard() const {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id && arrived_within(id, 2 * context_.settings.heartbeat)) return true;
  }
  return false;
}

bool Roster::quorum_alive() const { return context_.membership.is_quorum(all_alive()); }

bool Roster::quorum_awake() const {
  ReplicaSet all = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (awake(id)) all |= only(id);
  }
  return context_.membership.is_quorum(all);
}

void Roster::end_excuses() {
  for (Peer& peer : peers_) peer.excused = std::min(peer.excused, context_.now);
}

// A peer that has been gone for a while is in nobody's way.
Activity Roster::rest_allowed() const {
  Activity most = Activity::kResting;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const Peer& peer = peers_[id];
    if (id == context_.id || !arrived_lately(id)) continue;
    // A far peer could not be woken before its silence passed for a failure.
    const bool far = paths_.distance(id) >= context_.settings.heartbeat;
    if (far || peer.refused || contains(failing_, id)) return Activity::kBusy;
    if (peer.status.activity == Activity::kBusy || peer.status.last != context_.commit)
      most = Activity::kIdle;
  }
  return most;
}

Duration Roster::own_queue() const {
  Duration queue = paths_.own_queue();
  for (const Peer& peer : peers_) {
    if (peer.excused > context_.now - context_.settings.heartbeat - queue)
      queue = std::max<Duration>(context_.now - context_.settings.heartbeat - peer.excused, 0us);
  }
  return queue;
}

bool Roster::electable(ReplicaId id) const {
  size_t voters = 0;
  for (ReplicaId other = 0; other < context_.size(); ++other) {
    // One that is silent here is judged by the candidate's word alone.
    const bool willing =
        !alive(other) || (would_vote(other) && contains(peers_[other].status.hears, id));
    if (willing && contains(peers_[id].status.hears, other)) ++voters;
  }
  return voters >= context_.membership.quorum();
}

bool Roster::may_lead(ReplicaId id) const {
  const Peer& peer = peers_[id];
  return peer.is_recent() && heard_within(id, context_.settings.election_timeout) &&
         (peer.header.term < context_.term || peer.status.leader == id);
}

void Roster::note_turn() {
  const Duration timeout = context_.settings.election_timeout;
  const Instant last = std::exchange(last_turn_, context_.now);
  if (context_.now >= last + timeout) backlog_read_ = context_.now + 4 * timeout;
}

bool Roster::hear(const wire::PeerHeader& header, Run run, const wire::Status& status,
                  Address source) {
  note_turn();
  Peer& peer = peers_[header.from];
  if (header.from != context_.id && outdated(header, run, status)) return false;
  Peer next = peer;
  if (run != peer.run) {
    std::shift_right(next.earlier_runs.begin(), next.earlier_runs.end(), 1);
    next.earlier_runs.front() = {peer.run, peer.status.serial};
    next.heard = next.excused = Instant::min();
  }
  next.arrived = context_.now;
  next.refused = false;
  next.run = run;
  next.header = header;
  next.status = status;
  next.source = source;
  const uint64_t echo = status.echoes_us[context_.id];
  next.answers = is_own_echo(echo);
  const Duration round_trip(run_clock_us() - std::min(echo, run_clock_us()));
  next.round_trip = next.answers ? round_trip : 0us;
  const bool running =
      header.from == context_.id || next.is_recent() || next.heard != Instant::min();
  if (running) next.heard = context_.now;
  if (running && status.leader == context_.id) next.followed = context_.now;
  if (header.from != context_.id) {
    if (replaced(next) || displaced(next)) return false;
    // Peers soon stop echoing a replica that is paused, so a status may have waited unseen.
    const Duration prompt = paths_.distance(header.from) + context_.settings.election_timeout;
    next.from_a_pause = context_.now < backlog_read_ && (!next.answers || round_trip > prompt);
    paths_.hear(header.from, run != peer.run, status,
                next.answers ? std::optional(round_trip) : std::nullopt);
    // By its clock, since a restore of this machine takes this one back.
    if (run != peer.run || Duration(status.sent_us - peer.status.sent_us) > word_lasts()) ++breaks_;
    if (running) take(status.grant, paths_.link_queue());
    // A replica that was paused has had no turn in which to miss its leader.
    const bool was_silent = !heard_within(header.from, context_.settings.election_timeout);
    if (was_silent && header.from == context_.leader) commit_on_return_.reset();
    const bool rests =
        running && status.activity == Activity::kResting && context_.activity != Activity::kBusy;
    next.excused = rests ? context_.now + rest_gap() : std::min(next.excused, context_.now);
    // The others hear this too, and wake.
    if (status.activity == Activity::kBusy && peer.status.activity != Activity::kBusy)
      end_excuses();
  }
  const bool new_key = status.sale_key != peer.status.sale_key ||
                       status.second_sale_key != peer.status.second_sale_key;
  peer = std::move(next);
  if (new_key) compare_keys();
  if (status.commit > furthest_commit_) {
    furthest_commit_ = status.commit;
    commit_moved_ = context_.now - paths_.queue_from(header.from);
  }
  return true;
}

void Roster::on_refused(Address to) {
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id && to == control_of(address(id))) peers_[id].refused = true;
  }
}

void Roster::compare_keys() {
  std::map<uint16_t, ReplicaSet> users;
  for (ReplicaId id = 0; id < context_.size(); ++id) users[peers_[id].status.sale_key] |= only(id);
  wrong_keyed_ = 0;
  for (const auto& [key, places] : users) {
    if (key == 0 || !context_.membership.is_quorum(places)) continue;
    for (ReplicaId id = 0; id < context_.size(); ++id) {
      const wire::Status& status = peers_[id].status;
      if (status.sale_key != 0 && status.sale_key != key && status.second_sale_key != key)
        wrong_keyed_ |= only(id);
    }
  }
}

void Roster::take(const wire::IssuedGrant& grant, Duration age) {
  if (std::pair(grant.term, grant.serial) <= std::pair(grant_.term, grant_.serial)) return;
  grant_ = grant;
  granted_ = context_.now - age;
}

void Roster::time_paths() {
  // A neighbour that lags has nothing to give, so what is asked for comes from farther away.
  const ReplicaSet alive = all_alive() & context_.others();
  ReplicaSet current = alive;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (peers_[id].status.lags()) current &= ~only(id);
  }
  const ReplicaSet near = paths_.prompt_among(current != 0 ? current : alive);
  round_trip_ = distance_ = {};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (!contains(near, id)) continue;
    round_trip_ += paths_.round_trip(id) / std::popcount(near);
    distance_ += paths_.distance(id) / std::popcount(near);
  }
  // A peer that has died is only found out by a timeout, so a long queue must not stretch it.
  round_trip_ = std::min(round_trip_ + paths_.intake_wait(), distance_ + Paths::kShortQueue);
}

void Roster::stamp(wire::Status& status) {
  reckon_time();
  status.reckoned = reckoning();
  status.borrowed = time_is_borrowed_;
  status.sent_us = run_clock_us();
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (id != context_.id) status.echoes_us[id] = echo_for(id);
  }
}

void Roster::poll() {
  note_turn();
  book_.update(context_.membership, context_.now);
  context_.name = book_[context_.id].listed_name;
  poll_guest();
  time_paths();
  healthy_ = failing_ = open_ = in_doubt_ = 0;
  ReplicaSet rested = 0;
  // Long enough to show that a heartbeat is missing.
  const Duration silence = context_.settings.heartbeat * 8 / 5;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    Peer& peer = peers_[id];
    peer.reached = std::max(peer.reached, std::min(matched(id), context_.commit));
    if (peer.reached >= peer.goal) {
      peer.goal = context_.commit;
      peer.goal_set = context_.now;
    }
    if (lag(id) > kSlowLag) peer.slow_until = context_.now + kSlowRest;
    if (!heard_within(id, silence) || lag(id) > context_.settings.election_timeout || !votes(id)) {
      failing_ |= only(id);
    }
    if (peer.excused > context_.now - silence) context_.wake_at(peer.excused + silence + 1us);
    if (peer.status.dispute.in_doubt) in_doubt_ |= only(id);
    // After a pause it knows of its queue before it can tell a flood.
    const bool takes_bodies = peer.status.open && peer.status.queue_ms * 1ms <= Paths::kLongQueue;
    if (heard_within(id, 2 * context_.settings.heartbeat) && takes_bodies) open_ |= only(id);
    if (alive(id) && would_vote(id) && !peer.status.catching_up && !peer.status.draining) {
      (peer.slow_until < context_.now ? healthy_ : rested) |= only(id);
    }
  }
  wake_rested(rested);
  note_return();
}

void Roster::note_return() {
  const ReplicaId leader = context_.leader;
  if (leader == kNoReplica || context_.lags()) {
    commit_on_return_.reset();
  } else if (!commit_on_return_ && alive(leader)) {
    commit_on_return_ = peers_[leader].status.commit;
  }
}

// On a full network replicas are slow in turn. Resting them all would overload the others, and with
// no majority left, clients would send every payload to everyone. So a second one rests only while
// it really lags, and a majority is always at work.
void Roster::wake_rested(ReplicaSet rested) {
  while (rested != 0) {
    ReplicaId best = kNoReplica;
    for (ReplicaId id = 0; id < context_.size(); ++id) {
      if (!contains(rested, id)) continue;
      if (best == kNoReplica || peers_[id].slow_until < peers_[best].slow_until) best = id;
    }
    const bool needed = !context_.membership.is_quorum(healthy_);
    if (!needed && (rested == only(best) || lag(best) > kSlowLag)) return;
    healthy_ |= only(best);
    rested &= ~only(best);
  }
}

ReplicaSet Roster::whole() const {
  ReplicaSet whole = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (!peers_[id].status.hollow()) whole |= only(id);
  }
  return whole;
}

Index Roster::matched_by_quorum(ReplicaSet among) const {
  std::array<Index, kMaxReplicas> acknowledgements{};
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (contains(among, id) && votes(id)) acknowledgements[id] = matched(id);
  }
  std::ranges::sort(acknowledgements, std::greater());
  return acknowledgements[context_.membership.quorum() - 1];
}

Duration Roster::lag(ReplicaId id) const {
  const Peer& peer = peers_[id];
  return std::max(peer.reached, matched(id)) >= peer.goal ? 0us : context_.now - peer.goal_set;
}

Address Roster::address(ReplicaId id) const {
  if (id == context_.guest()) return guest_.address;
  // A peer with newer members than ours knows better where it lives.
  const Peer& peer = peers_[id];
  // The log's names are then the old ones, until a leader has corrected them.
  const bool heard = id != context_.id && arrived_lately(id);
  if (moved_back(heard ? id : context_.id)) return heard ? peer.source : book_[id].listed;
  const Index since = context_.membership.since;
  const bool newer = peer.status.members_since > since ||
                     (id == context_.leader && peer.status.members_since != since);
  const bool moved = newer && peer.header.name != book_[id].name && arrived_lately(id);
  return moved ? peer.source : book_[id].address;
}

// A status may have waited, on the way or through a pause here, for all of its round trip.
bool Roster::is_timely(ReplicaId id) const {
  const Peer& peer = peers_[id];
  return heard_lately(id) && !peer.from_a_pause && (id == context_.id || peer.is_recent());
}

Clocks Roster::clocks() const {
  constexpr UnixMs kLateSlackMs = 1'000;
  const std::optional<UnixMs> own = reckoning();
  Clocks clocks(context_.membership.quorum(), own);
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    const Peer& peer = peers_[id];
    if (!is_timely(id)) continue;
    const UnixMs most_late = id == context_.id ? 0 : peer.round_trip / 1ms;
    const UnixMs since = (context_.now - peer.heard) / 1ms;
    const UnixMs clock = peer.status.clock + since;
    const auto reckoned =
        peer.status.reckoned ? std::optional(*peer.status.reckoned + since) : std::nullopt;
    // A clock that no lateness explains has stepped, or is wrong. A long round trip may be due to
    // its own pause, and must not hide part of that step.
    const bool explained = own.value_or(clock) <= clock + most_late + kLateSlackMs;
    const UnixMs queued = (paths_.queue_from(id) + paths_.distance(id)) / 1ms;
    const UnixMs late = explained ? most_late : std::min(most_late, queued);
    clocks.add(std::clamp(own.value_or(clock), clock, clock + late),
               id == context_.id ? own : reckoned,
               id == context_.id ? time_is_borrowed_ : peer.status.borrowed, awake(id));
  }
  return clocks;
}

std::optional<Reading> Roster::time() const {
  const Clocks heard = clocks();
  const std::optional<Reading> reading = heard.reading();
  if (context_.format >= kDoubtFormat)
    return !reading && clocks_are_split() ? heard.range() : reading;
  return reading ? std::optional(Reading{reading->time}) : std::nullopt;
}

std::optional<UnixMs> Roster::reckoning() const {
  if (!known_time_) return std::nullopt;
  return known_time_->first + (context_.now - known_time_->second) / 1ms;
}

// While the clocks disagree, none of them may drag the reckoning along.
void Roster::reckon_time() {
  const Clocks heard = clocks();
  const std::optional<UnixMs> time = heard.time();
  split_since_ = !time && heard.latest() ? std::min(split_since_, context_.now) : kNever;
  if (!time || (known_time_ && !heard.agreed())) return;
  known_time_.emplace(*time, context_.now);
  time_is_borrowed_ = !heard.agreed();
}

}  // namespace tessera::peers
