#include "tessera/replication/channel/route.h"

namespace tessera::channel {
namespace {

constexpr Duration kMembersAskGap = 100ms;
constexpr Duration kShunTime = 2s;

}  // namespace

Route::Route(const Identity& identity, const Settings& settings, size_t replicas,
             Directory& directory, Network& network, Traffic& traffic)
    : identity_(identity),
      settings_(settings),
      members_(founding_membership(replicas)),
      book_(directory),
      network_(network),
      traffic_(traffic),
      probe_turn_(identity.run.high % kMaxReplicas) {}

bool Route::hear(const wire::Feedback& feedback, Instant now) {
  if (feedback.from >= size()) return false;
  // A replica that is cut off from the leader must not make this client forget it.
  if (feedback.leader < size()) leader_ = feedback.leader;
  heard_[feedback.from] = now;
  silent_ &= ~only(feedback.from);
  if (feedback.members_since > members_.since && members_asked_ < now - kMembersAskGap) {
    members_asked_ = now;
    // The sender may be the very replica that moved, so all are asked.
    send(everyone(), wire::MembersAsk{});
  }
  return true;
}

void Route::on_members(const Membership& membership) {
  if (membership.since > members_.since && membership.size() == size()) members_ = membership;
}

void Route::doubt_members(Instant now) {
  std::vector<Address> displaced;
  for (size_t id = 0; id < size(); ++id) {
    const AddressBook::Place& place = book_[id];
    if (place.listed != place.address && place.listed != Address{})
      displaced.push_back(place.listed);
  }
  if (displaced.empty() || doubted_ >= now - kMembersAskGap) return;
  doubted_ = now;
  network_.send(displaced, identity_.key, encode(wire::ToReplica(wire::MembersAsk{})), {});
}

ReplicaId Route::take_turn(uint64_t& turn, Instant heard_since, ReplicaSet among,
                           ReplicaSet skipped) const {
  ReplicaSet heard = 0;
  for (size_t id = 0; id < size(); ++id) {
    if (heard_[id] >= heard_since) heard |= only(id);
  }
  for (const ReplicaSet choices : {heard, among}) {
    for (size_t step = 1; step < size(); ++step) {
      if (contains(choices & ~skipped, (turn + step) % size())) return (turn += step) % size();
    }
  }
  return ++turn % size();
}

ReplicaId Route::relay(const wire::Grant& grant, Instant now) const {
  if (!grant.relay || identity_.key != KeyKind::kSale) return kNoReplica;
  const ReplicaSet followers = grant.open & ~grant.failing & everyone() & ~only(leader_);
  // With no follower open the leader would get every body anyway, and as a relay it can hold them
  // back.
  const ReplicaSet relays = followers != 0 ? followers : only(leader_);
  ReplicaSet among = relays & ~shunned(now);
  // If all have failed, their queues are the likelier cause, and a multicast would add most to
  // those.
  if (among == 0 && grant.sheds()) among = relays;
  if ((among & ~silent_) != 0) among &= ~silent_;
  return wire::draw_one(identity_.run.high, grant.shares, among);
}

void Route::shun(ReplicaId relay, Instant now) { shunned_until_[relay] = now + kShunTime; }

ReplicaSet Route::shunned(Instant now) const {
  ReplicaSet shunned = 0;
  for (size_t id = 0; id < size(); ++id) {
    if (now < shunned_until_[id]) shunned |= only(id);
  }
  return shunned;
}

size_t Route::room() const {
  return std::min(settings_.max_datagram_bytes, network_.datagram_bytes()) - kSealBytes - 2 -
         sizeof(wire::BodyPiece);
}

size_t Route::send(ReplicaSet to, const wire::ToReplica& message, ByteView bytes) {
  head_.clear();
  Writer(head_).put(message);
  return send_encoded(to, head_, bytes);
}

size_t Route::send_encoded(ReplicaSet to, ByteView head, ByteView bytes) {
  absl::InlinedVector<Address, kMaxReplicas> addresses;
  for (size_t id = 0; id < size(); ++id) {
    if (contains(to, id) && book_[id].address != Address{}) addresses.push_back(book_[id].address);
  }
  if (addresses.empty()) return 0;
  network_.send(addresses, identity_.key, head, bytes);
  const size_t sent = addresses.size() * (kSealBytes + head.size() + bytes.size());
  traffic_.bytes += sent;
  return sent;
}

void Route::multicast(const wire::BodyPiece& piece, ByteView body, ReplicaSet open) {
  if (settings_.spread == Spread::kLeader && leader_ != kNoReplica) open = only(leader_);
  wire::for_each_piece_of(piece, body, open, room(),
                          [this](ReplicaSet to, const wire::BodyPiece& head, ByteView bytes) {
                            send(to, head, bytes);
                          });
}

size_t Route::resend(ReplicaId to, wire::BodyPiece piece, ByteView body,
                     const wire::Ranges& ranges) {
  const bool core_only =
      ranges == wire::Ranges{wire::kEverything} && !contains(piece.shape().keepers, to);
  piece.flags |= wire::BodyPiece::kResent;
  size_t sent = 0;
  wire::for_each_piece(wire::clip(ranges, core_only ? piece.core_size : body.size()), room(),
                       wire::kBurstBytes, [&](wire::Range range, bool /*last*/) {
                         piece.offset = range.begin;
                         sent += send(only(to), piece, wire::slice(body, range));
                       });
  return sent;
}

}  // namespace tessera::channel
