// The roster's slot for a successor, or for the tutor of a successor in a group of one.
#include "tessera/base/hooks.h"
#include "tessera/replication/peers/roster.h"

namespace tessera::peers {
namespace {

// The operator's command asks again several times a second. If it is cut short, the replicas soon
// stop keeping entries for a successor that may never come.
constexpr Duration kGuestStays = 3s;

}  // namespace

void Roster::receive_guest(ReplicaId place, Guest guest) {
  if (place != context_.guests_place || guest.incarnation != guest_.incarnation) {
    peers_[context_.guest()] = {};
  }
  context_.guests_place = place;
  guest_ = std::move(guest);
}

void Roster::tutor(const Replacement& replacement) {
  TESSERA_MARK("successor tutored");
  receive_guest(replacement.id,
                {replacement.name, replacement.successor, directory().resolve(replacement.name),
                 context_.now + kGuestStays});
  poll_guest();
}

bool Roster::has_another_guest(const Replacement& replacement) const {
  return context_.guests_place != kNoReplica &&
         (context_.guests_place != replacement.id || guest_.name != replacement.name);
}

bool Roster::hears_successor(const Replacement& replacement) const {
  return std::ranges::any_of(std::array{context_.guest(), replacement.id}, [&](ReplicaId slot) {
    const wire::PeerHeader& header = peers_[slot].header;
    return alive(slot) && header.from == replacement.id &&
           header.incarnation == replacement.successor;
  });
}

bool Roster::hear_guest(const wire::PeerHeader& header, Run run, const wire::Status& status,
                        Address source) {
  // The machine that this one once succeeded may still run, but it is behind.
  if (context_.size() == 1 && !context_.votes() && header.tutors == context_.incarnation &&
      status.commit >= context_.commit) {
    receive_guest(header.from, {{}, header.incarnation, source, context_.now + kGuestStays});
  }
  if (!is_guest(header)) return false;
  Peer& peer = peers_[context_.guest()];
  if (run == peer.run && status.serial <= peer.status.serial) return true;
  peer.arrived = context_.now;
  peer.run = run;
  peer.header = header;
  peer.status = status;
  peer.answers = is_own_echo(status.echoes_us[context_.id]);
  if (peer.answers) peer.heard = context_.now;
  return true;
}

void Roster::restamp_for_guest(wire::PeerHeader& header, wire::Status& status) const {
  const ReplicaId place = context_.guests_place;
  status.echoes_us[place] = echo_for(context_.guest());
  status.hears &= ~only(place);
  if (alive(context_.guest())) status.hears |= only(place);
  if (!guest_.name.empty()) header.tutors = guest_.incarnation;
}

void Roster::poll_guest() {
  const Member& own = context_.membership.members[context_.id];
  const bool alone = context_.size() == 1;
  const ReplicaId place = context_.guests_place;
  // A group of one has no other replica from which its new voter could learn that it is that.
  const bool succeeded = alone && !context_.votes() && !own.moved_to.empty();
  if (succeeded && (place == kNoReplica || context_.now > guest_.until)) {
    receive_guest(0, {own.moved_to, own.incarnation, directory().resolve(own.moved_to),
                      context_.now + kGuestStays});
  } else if (place != kNoReplica) {
    // Once the place has the successor's name, it is an ordinary learner there.
    const bool arrived =
        guest_.name.empty() ? context_.votes() : !alone && name(place) == tag_of(guest_.name);
    if (arrived || context_.now > guest_.until) receive_guest(kNoReplica, {});
  }
  size_t tutors = 0;
  for (ReplicaId id = 0; !context_.votes() && id < context_.slots(); ++id) {
    if (heard_lately(id) && peers_[id].header.tutors == context_.incarnation) ++tutors;
  }
  // One peer that has yet to hear of the change must not keep it from following the leader.
  context_.tutored = tutors >= std::max<size_t>(context_.membership.quorum() - 1, 1);
}

}  // namespace tessera::peers
