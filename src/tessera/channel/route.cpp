#include "tessera/channel/route.h"

#include <bit>

namespace tessera::channel {
namespace {

// One request's share of a large body. More would overrun the replica's socket.
constexpr size_t kResendBytes = 128 * kKiB;
constexpr Duration kMembersAskGap = 100ms;
constexpr Duration kReliefLasts = 200ms;
constexpr Duration kCrowdingLasts = 1s;
constexpr Duration kHearingLasts = 1s;

}  // namespace

Route::Route(const Identity& identity, const Settings& settings, size_t replicas,
             Directory& directory, Network& network, Traffic& traffic)
    : identity_(identity),
      settings_(settings),
      members_(founding_membership(replicas)),
      book_(directory),
      network_(network),
      traffic_(traffic),
      lateness_(identity.run.high),
      probe_turn_(identity.run.high % kMaxReplicas) {}

bool Route::hear(const wire::Feedback& feedback, Instant now) {
  if (feedback.from >= members_.size()) return false;
  const ReplicaSet sender = only(feedback.from);
  crowded_ = (crowded_ & ~sender) | (sender & ~feedback.healthy);
  const ReplicaSet vouched_for = feedback_.healthy & sender;
  if ((feedback.healthy & wire::Feedback::kCrowded) != 0) crowded_until_ = now + kCrowdingLasts;
  // A replica that is cut off from the leader must not make this client forget it.
  const ReplicaId leader = feedback.leader == kNoReplica ? feedback_.leader : feedback.leader;
  if (feedback.leader != kNoReplica) leader_named_ = now;
  feedback_ = feedback;
  feedback_.leader = leader;
  feedback_.healthy |= vouched_for;
  heard_[feedback.from] = now;
  if (feedback.members_since > members_.since && members_asked_ < now - kMembersAskGap) {
    members_asked_ = now;
    // The sender may be the very replica that moved, so all are asked.
    send(everyone(), wire::MembersAsk{}, {});
  }
  return true;
}

bool Route::leader_is_mute(Instant now) const {
  return contains(silent_since(now - kHearingLasts), leader()) &&
         now < leader_named_ + kHearingLasts / 2 && !crowded(now);
}

void Route::on_members(const Membership& membership) {
  if (membership.since > members_.since && membership.size() == members_.size())
    members_ = membership;
}

void Route::doubt_members(Instant now) {
  std::vector<Address> displaced;
  for (size_t id = 0; id < members_.size(); ++id) {
    const AddressBook::Place& place = book_[id];
    if (place.listed != place.address && place.listed != Address{})
      displaced.push_back(place.listed);
  }
  if (displaced.empty() || members_asked_ >= now - kMembersAskGap) return;
  members_asked_ = now;
  network_.send(displaced, identity_.key, encode(wire::ToReplica(wire::MembersAsk{})), {});
}

void Route::on_answer(ReplicaSet keepers, Instant now) {
  const ReplicaSet healthy = feedback_.healthy | only(feedback_.from);
  doors_.on_answer(healthy, now);
  if (keepers != everyone()) lateness_.count(keepers, ~healthy);
}

Instant Route::ask_at_doors(Instant now) {
  if (doors_.take_turn(now)) {
    // The leader may have died behind its door, and only the others can say so.
    traffic_.extra_bytes += send(open(now) ? doors_.shut(now) : everyone(), wire::DoorAsk{}, {});
  }
  return doors_.next_ask(now);
}

bool Route::can_spare(ReplicaSet replicas) const {
  return std::cmp_greater_equal(std::popcount<ReplicaSet>(everyone() & ~replicas),
                                majority_of(members_.size())) &&
         !contains(replicas, leader());
}

ReplicaSet Route::skipped(Instant now) const {
  const ReplicaSet shut = doors_.shut(now) & ~only(leader());
  if (can_spare(shut)) return shut;
  // If nothing sets some apart, each client would skip others, and every replica would miss bodies.
  ReplicaSet skipped = can_spare(shut & doors_.queued()) ? shut & doors_.queued() : 0;
  const ReplicaSet lagging = shut & doors_.lagging();
  for (size_t id = 0; id < members_.size(); ++id) {
    if (contains(lagging, id) && can_spare(skipped | only(id))) skipped |= only(id);
  }
  return skipped;
}

bool Route::open(Instant now) const { return can_spare(doors_.shut(now)); }

ReplicaSet Route::keepers(uint64_t sequence, bool pressed, Instant now) {
  const bool thin = settings_.copies == Copies::kMajority ||
                    (settings_.copies == Copies::kAuto && (pressed || feedback_.pressure));
  const ReplicaSet healthy = feedback_.healthy & everyone();
  const size_t quorum = majority_of(members_.size());
  if (!thin || settings_.spread == Spread::kLeader) return everyone();
  if (static_cast<size_t>(std::popcount(healthy)) < quorum) return everyone();

  // A crowded or late one is swapped, so that a replica that missed the body can still guess the
  // others.
  const wire::BodyId body{identity_.run, sequence};
  ReplicaSet keepers = wire::rotating_keepers(body, healthy, quorum);
  const ReplicaSet crowded = (crowded_ & ~silent_since(now - kReliefLasts)) | doors_.shut(now);
  const ReplicaSet excused = crowded | lateness_.excuse(healthy & ~crowded, quorum);
  ReplicaSet spares = healthy & ~keepers & ~excused;
  while (spares != 0 && (keepers & excused) != 0) {
    const ReplicaSet spare = wire::rotating_keepers(body, spares, 1);
    keepers = (keepers & ~wire::rotating_keepers(body, keepers & excused, 1)) | spare;
    spares &= ~spare;
  }
  return keepers;
}

ReplicaSet Route::silent_since(Instant since) const {
  ReplicaSet silent = 0;
  for (size_t id = 0; id < members_.size(); ++id) {
    if (heard_[id] < since) silent |= only(id);
  }
  return silent;
}

bool Route::via_leader() const {
  return settings_.spread == Spread::kLeader && leader() != kNoReplica;
}

ReplicaId Route::next_to_probe(ReplicaSet avoided) {
  // Only the leader can ask for a body again, so it gets every other probe.
  probed_leader_ = !probed_leader_ && via_leader();
  if (probed_leader_) return leader();
  // A whole turn would end at the same replica each time.
  if ((everyone() & ~avoided) == 0) avoided = 0;
  ReplicaId id = next_in_turn();
  for (size_t tries = 1; tries < members_.size() && contains(avoided, id); ++tries) {
    id = next_in_turn();
  }
  return id;
}

ReplicaId Route::next_in_turn() {
  const auto id = static_cast<ReplicaId>(++probe_turn_ % members_.size());
  // Every other round skips nobody, in case what was last heard is out of date.
  const bool choosy = probe_turn_ / members_.size() % 2 == 0;
  return choosy && !contains(feedback_.healthy, id) ? next_in_turn() : id;
}

size_t Route::room() const {
  return std::min(settings_.max_datagram_bytes, network_.datagram_bytes()) - kSealBytes - 2 -
         sizeof(wire::BodyPiece);
}

size_t Route::send(ReplicaSet to, const wire::ToReplica& message, ByteView bytes) {
  absl::InlinedVector<Address, kMaxReplicas> addresses;
  for (size_t id = 0; id < members_.size(); ++id) {
    if (contains(to, id) && book_[id].address != Address{}) addresses.push_back(book_[id].address);
  }
  if (addresses.empty()) return 0;
  head_.clear();
  Writer(head_).put(message);
  network_.send(addresses, identity_.key, head_, bytes);
  const size_t sent = addresses.size() * (kSealBytes + head_.size() + bytes.size());
  traffic_.bytes += sent;
  return sent;
}

void Route::multicast(wire::BodyPiece piece, ByteView body, bool outage, Instant now) {
  const ReplicaSet unheard = outage ? silent_since(now - kHearingLasts) : 0;
  traffic_.extra_bytes += send(unheard, wire::DoorAsk{}, {});
  const ReplicaSet to = everyone() & ~skipped(now) & ~unheard;
  const ReplicaSet keepers = via_leader() ? only(leader()) : piece.shape().keepers & to;
  const ReplicaSet others = via_leader() ? 0 : to & ~keepers;
  wire::for_each_piece(
      {{0, piece.shape().size()}}, room(), kMaxBodyBytes, [&](wire::Range range, bool /*last*/) {
        piece.offset = range.begin;
        const bool all_core = range.end <= piece.core_size;
        send(all_core ? keepers | others : keepers, piece, wire::slice(body, range));
        if (!all_core && range.begin < piece.core_size) {
          send(others, piece, wire::slice(body, {range.begin, piece.core_size}));
        }
      });
}

size_t Route::resend(ReplicaId to, wire::BodyPiece piece, ByteView body,
                     const wire::Ranges& ranges) {
  const bool core_only =
      ranges == wire::Ranges{wire::kEverything} && !contains(piece.shape().keepers, to);
  piece.flags |= wire::BodyPiece::kResent;
  size_t sent = 0;
  wire::for_each_piece(wire::clip(ranges, core_only ? piece.core_size : body.size()), room(),
                       kResendBytes, [&](wire::Range range, bool /*last*/) {
                         piece.offset = range.begin;
                         sent += send(only(to), piece, wire::slice(body, range));
                       });
  traffic_.extra_bytes += sent;
  return sent;
}

void Route::send_extra(ReplicaId to, const wire::ToReplica& message) {
  traffic_.extra_bytes += send(only(to), message, {});
}

}  // namespace tessera::channel
