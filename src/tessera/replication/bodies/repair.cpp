#include "tessera/replication/bodies/repair.h"

#include "tessera/base/hooks.h"
namespace tessera::bodies {
namespace {

// Unanswered requests to one peer. Bodies that no entry names yet get half, which keeps room for
// the ones that block the log.
constexpr size_t kAsksPerPeer = 64;
// Past this many searches, only bodies that an entry names start a new one.
constexpr size_t kMaxOptionalSearches = 2048;
// A body that no entry names is given up after this many tries. The client's probe covers it.
constexpr uint8_t kMaxOptionalTries = 12;
constexpr size_t kMaxWantBytes = wire::kMaxBodyKeyBytes + 1 + 10 * wire::kMaxRangesAsked;
constexpr size_t kUnknownBodyBytes = 16 * kKiB;
// Spans the lulls while entries, or a peer, are waited for.
constexpr Duration kStarvedLasts = 300ms;
constexpr Duration kServingTime = 300us;
constexpr Duration kMinGrace = 100us;
constexpr Duration kMaxGrace = 30ms;
// Between rounds of a search that finds nothing.
constexpr Duration kLongestBackoff = 80ms;
// A peer that leaves its requests unanswered for the first of these is passed over until the
// second.
constexpr Duration kDeafAfter = 50ms;
constexpr Duration kDeafUntil = 500ms;
constexpr size_t kDeafRequests = 4;  // Fewer may just have been lost.

bool blocks_log(const Body& body) { return body.names > 0 && !body.content.has_core(); }

enum class Rank : uint8_t { kNeeded, kMaybeGone, kUnnamed };

// Within a rank, the earliest entry's bodies come first.
std::pair<Rank, Index> place(const BodyPtr& body) {
  if (body->names == 0) return {Rank::kUnnamed, {}};
  return {body->search.in_vain && !blocks_log(*body) ? Rank::kMaybeGone : Rank::kNeeded,
          body->index};
}

}  // namespace

// A question or its answer may be lost too, and every later entry may be waiting for it.
Duration Repair::timeout(ReplicaId peer) const {
  if (peer == kNoReplica) return timeout();
  const peers::Paths& paths = roster_.paths();
  return std::max(std::min(paths.reply_time(peer) + kServingTime, timeout()),
                  paths.distance(peer) * 5 / 4);
}

bool Repair::wants_extra(const Body& body) const {
  if (body.names > 0) return context_.now < body.extra_wanted_until;
  return contains(body.ref.shape.keepers, context_.id);
}

bool Repair::satisfied(const Body& body) const {
  const bool gives_up = body.search.tries >= kMaxOptionalTries || context_.catching_up;
  if (!body.pooled || (body.names == 0 && gives_up)) return true;
  return body.content.has_core() && (body.content.has_extra() || !wants_extra(body));
}

wire::Ranges Repair::missing(const Body& body) const {
  if (!body.known()) return {wire::kEverything};
  const wire::BodyShape& shape = body.ref.shape;
  const bool whole = wants_extra(body) && !(cores_first_ && blocks_log(body));
  return body.content.coverage().missing({0, whole ? shape.size() : shape.core_size});
}

size_t Repair::expected_bytes(const Body& body) const {
  if (!body.known()) return kUnknownBodyBytes;
  size_t bytes = 0;
  for (const wire::Range range : missing(body)) bytes += range.end - range.begin;
  return std::min(bytes, wire::kBurstBytes);
}

void Repair::count(Load& load, const Body& body) const {
  const size_t bytes = expected_bytes(body);
  if (!body.search.client_asked) ++load.asks[body.search.asked];
  load.bytes += bytes;
  if (blocks_log(body)) load.log_bytes += bytes;
}

void Repair::list(const BodyPtr& body, Instant due, bool on_suspicion) {
  Search& search = body->search;
  if (!search.listed) {
    search = {};
    if (satisfied(*body) || (body->names == 0 && listed_.size() >= kMaxOptionalSearches)) return;
    search = {.listed = true, .on_suspicion = on_suspicion, .due = due, .suspected = due};
    listed_.push_back(body);
  } else if (search.tries == 0 && search.on_suspicion) {
    search.on_suspicion = on_suspicion;
    search.due = search.suspected = due;
  }
  next_due_ = std::min(next_due_, search.due);
}

void Repair::came_from_client(Body& body) {
  if (!body.search.on_suspicion || body.search.tries == 0) return;
  body.search.on_suspicion = false;
  grace_ = std::min(grace_ + grace_ / 16, kMaxGrace);
}

void Repair::on_resent(const Body& body, size_t bytes) {
  if (!body.search.client_asked) return;
  context_.pulls.on_arrived(bytes, roster_.distance(), context_.now);
  if (satisfied(body)) next_due_ = context_.now;
}

bool Repair::awaited() const {
  return std::ranges::any_of(listed_, [this](const BodyPtr& body) {
    return (body->names > 0 || body->search.tries > 0) && !satisfied(*body);
  });
}

void Repair::count_named() {
  // One repair in this many may be needless. A full group has no bytes to spare for those.
  const bool full = roster_.grant().grant.sheds();
  if (++named_ % (full ? 200 : 20) == 0) grace_ = std::max(grace_ - grace_ / 16, kMinGrace);
}

// A peer can be heard and yet hear nothing, and each request to it would cost a timeout.
bool Repair::deaf(ReplicaId peer) const {
  if (!awaited_since_[peer] || unanswered_[peer] < kDeafRequests) return false;
  const Duration silence = context_.now - *awaited_since_[peer] - roster_.paths().distance(peer);
  return silence > kDeafAfter && silence < kDeafUntil;
}

// The peers worth asking now: the best kind that has an untried one left.
ReplicaSet Repair::sources(const Body& body) const {
  if (context_.settings.spread == Spread::kLeader && body.names == 0) return 0;
  ReplicaSet able = 0;
  ReplicaSet open = 0;
  for (ReplicaId id = 0; id < context_.size(); ++id) {
    if (!roster_.alive(id) || roster_[id].status.catching_up) continue;
    able |= only(id);
    if (!deaf(id)) open |= only(id);
  }
  // One slow peer would hold the whole window.
  open = roster_.paths().prompt_among(open & context_.others() & ~body.search.tried);

  // Clients send nothing to a shut door, so a leader that seems deaf is still the best hope.
  // Its first entries come before the status that says who it is.
  if (blocks_log(body) && !contains(post_.feedback().grant.open, context_.id) && open == 0) {
    const ReplicaSet leader = context_.leader < context_.size() ? only(context_.leader) : able;
    return context_.leads() ? 0 : leader & context_.others() & ~body.search.tried;
  }
  // Only the leader is sure to have a core. A try in vain would take long on a long path, and in a
  // rush the other relays' copies are as deep in their sockets as this one's.
  if (blocks_log(body) && contains(open, context_.leader) &&
      (roster_.paths().distance(context_.leader) > kDeafAfter ||
       (roster_.grant().grant.relay && body.ref.origin.is_client()))) {
    return only(context_.leader);
  }

  ReplicaSet holders = context_.everyone();
  if (body.known()) {
    if (wants_extra(body) && body.ref.shape.extra_size > 0) holders = body.ref.shape.keepers;
  } else {
    holders = wire::draw_keepers(body.ref.key.id, roster_.grant().grant.shares, context_.size());
  }
  const ReplicaSet followers = ~only(context_.leader);
  for (const int kind :
       {holders & followers & roster_.healthy(), holders & followers, +holders, +followers}) {
    if ((open & kind) != 0) return open & kind;
  }
  return open;
}

void Repair::ask(Body& body, Load& load, size_t budget) {
  Search& search = body.search;
  const ReplicaSet choices = sources(body);
  if (choices == 0) return ask_client(body, load);
  const wire::BodyId& id = body.ref.key.id;
  const uint64_t spread = id.run.high + id.sequence * 7 + context_.id;
  for (size_t step = 0; step < context_.size(); ++step) {
    const auto peer = static_cast<ReplicaId>((spread % context_.size() + step) % context_.size());
    if (!contains(choices, peer) || load.asks[peer] >= budget) continue;
    ++context_.counters.repairs_asked;
    search.tries += search.tries < UINT8_MAX ? 1 : 0;
    search.asked = peer;
    search.asked_at = context_.now;
    count(load, body);
    search.tried |= only(peer);
    search.due = context_.now + timeout(peer);
    asks_[peer].wants.push_back({body.ref.key, missing(body)});
    if ((asks_[peer].wants.size() + 1) * kMaxWantBytes + 16 > post_.peer_room()) flush(peer);
    return;
  }
  TESSERA_MARK("repair budget spent");
  if (blocks_log(body)) starved_until_ = context_.now + kStarvedLasts;
  search.due = context_.now + roster_.round_trip() / 2 + 100us;
}

void Repair::ask_client(Body& body, Load& load) {
  TESSERA_MARK("repair from the client");
  Search& search = body.search;
  if (body.ref.origin.is_client()) {
    post_.to_client(body.ref.origin, body.ref.key.id.run,
                    wire::BodyMissing{body.ref.key.id.sequence, missing(body)});
    search.client_asked = true;
    search.asked_at = context_.now;
    count(load, body);
  }
  search.tries += search.tries < UINT8_MAX ? 1 : 0;
  search.tried = 0;
  search.in_vain = true;
  // An extra blocks no entry, and after a power cut thousands may be gone for good.
  const Duration longest = kLongestBackoff / (body.content.has_core() ? 1 : 4);
  search.due = context_.now + timeout() + longest * std::min<int>(search.tries, 20) / 20;
}

void Repair::flush(ReplicaId peer) {
  if (asks_[peer].wants.empty()) return;
  if (!awaited_since_[peer] || context_.now >= *awaited_since_[peer] + kDeafUntil) {
    awaited_since_[peer] = context_.now;
    unanswered_[peer] = 0;
  }
  ++unanswered_[peer];
  post_.to_peers(only(peer), std::exchange(asks_[peer], {}));
}

// Ends the searches that are over, and the waits that have timed out.
Repair::Load Repair::review() {
  const peers::Paths& paths = roster_.paths();
  const Duration round_trip = roster_.round_trip() + 100us;
  Load load;
  std::erase_if(listed_, [&](const BodyPtr& body) {
    Search& search = body->search;
    search.listed = !satisfied(*body);
    if (!search.listed) return true;
    // The wait may have been set by a round trip that has since proved far too long.
    search.due = std::min(search.due, context_.now + timeout(search.asked) + kLongestBackoff);
    // Peers' messages overtake the bodies in the socket. To fetch those would double the work of a
    // replica that has too much already.
    if (search.on_suspicion && search.tries == 0)
      search.due = std::max(search.due, search.suspected + paths.socket_backlog());
    if (search.client_asked) {
      search.client_asked =
          context_.now < search.asked_at + timeout() ||
          (paths.queued_lately() && paths.may_queue(search.asked_at + round_trip));
      if (search.client_asked) {
        search.due = std::max(search.due, context_.now + round_trip);
        count(load, *body);
      }
    }
    if (search.asked == kNoReplica) return false;
    if (search.due <= context_.now && paths.may_queue(search.asked, search.asked_at + round_trip)) {
      search.due = context_.now + round_trip;
    }
    if (search.due <= context_.now) {
      search.asked = kNoReplica;
    } else {
      count(load, *body);
    }
    return false;
  });
  return load;
}

void Repair::poll(bool committed) {
  if (!context_.due(next_due_)) return;
  Load load = review();
  cores_first_ =
      !committed && (starved_ || cores_first_) &&
      std::ranges::any_of(listed_, [](const BodyPtr& body) { return blocks_log(*body); });
  if (!std::ranges::is_sorted(listed_, {}, place)) std::ranges::stable_sort(listed_, {}, place);
  const size_t most_bytes = context_.pulls.for_repairs(roster_.distance(), context_.now);
  const size_t most_asks =
      kAsksPerPeer * (1 + roster_.distance() / peers::PullWindow::kMostQueueing);
  // Extras never take the whole window, or the log could wait for ever.
  const size_t log_share = cores_first_ ? most_bytes : peers::PullWindow::floor_of(most_bytes);
  next_due_ = kNever;
  if (std::exchange(starved_, false)) starved_until_ = context_.now + kStarvedLasts;
  bool held_back = false;
  for (const BodyPtr& body : listed_) {
    if (body->search.due <= context_.now) {
      const bool fits = (load.bytes < most_bytes && !cores_first_) ||
                        (blocks_log(*body) && load.log_bytes < log_share);
      const bool needed = place(body).first == Rank::kNeeded;
      starved_ |= !fits && needed;
      held_back |= !fits;
      if (!fits) continue;  // An answer or a timeout brings the next turn.
      ask(*body, load, most_asks / (needed ? 1 : 2));
    }
    next_due_ = std::min(next_due_, body->search.due);
  }
  context_.pulls.set_repairs_awaited(load.bytes);
  if (cores_first_ || held_back) next_due_ = std::min(next_due_, context_.now + timeout());
  if (!listed_.empty()) next_due_ = std::min(next_due_, context_.now + kLongestBackoff);
  for (ReplicaId peer = 0; peer < context_.size(); ++peer) flush(peer);
  context_.wake_at(next_due_);
}

void Repair::answered(Body& body, ReplicaId from) {
  if (!body.search.listed || body.search.asked != from) return;
  body.search.asked = kNoReplica;
  next_due_ = body.search.due = context_.now;
}

void Repair::on_piece(ReplicaId from, const wire::RepairPiece& message, ByteView bytes) {
  awaited_since_[from].reset();
  context_.pulls.on_arrived(bytes.size(), roster_.distance(), context_.now);
  const wire::BodyPiece& piece = message.piece;
  using Kind = wire::RepairPiece::Kind;
  // A late answer must not bring back a body that has left the pool.
  if (message.kind != Kind::kUnasked && !pool_.find({{message.run, piece.sequence}, piece.digest}))
    return;
  const BodyPtr body = pool_.admit(
      message.run, {{message.ip, message.port}, message.from_operator != 0}, piece, true);
  if (!body) return;
  pool_.fill(body, piece.offset, bytes);
  if (message.kind != Kind::kLast) return;
  if (body->search.asked == from) {
    // It had bytes for us, so it may have more, and the search is getting somewhere.
    body->search.tried &= ~only(from);
    body->search.tries = 1;
    body->search.in_vain = false;
  }
  answered(*body, from);
}

void Repair::on_lack(ReplicaId from, const wire::RepairLack& lack) {
  awaited_since_[from].reset();
  for (const wire::BodyKey& key : lack.keys) {
    TESSERA_MARK("repair source lacks it too");
    if (const BodyPtr body = pool_.find(key)) answered(*body, from);
  }
}

}  // namespace tessera::bodies
