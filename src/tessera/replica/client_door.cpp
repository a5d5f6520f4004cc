#include "tessera/replica/client_door.h"

#include "tessera/base/hooks.h"

namespace tessera::replica {
namespace {

// Clients heard this lately are told when the door shuts. That takes no more datagrams than they
// sent.
constexpr Duration kLately = 200ms;

}  // namespace

bool ClientDoor::on_datagram(const Datagram& datagram) {
  wire::ToReplica message;
  Reader reader(datagram.message);
  if (!reader.get(message)) return false;
  const wire::Origin origin{datagram.from, datagram.key == KeyKind::kOperator};

  if (const auto* piece = std::get_if<wire::BodyPiece>(&message)) {
    if (!bodies::fits(*piece, reader.rest())) return false;
    if (!catch_up.far_behind()) intake.on_piece(datagram.run, origin, *piece, reader.rest());
    lookout.count(reader.rest().size());
    if (piece->offset == 0) {
      post.pressure().count(piece->shape().size());
      turn_away_if_shut(datagram.run, origin);
    }
    if (TESSERA_PLANTED("local_read")) {
      const auto body = pool.find({{datagram.run, piece->sequence}, piece->digest});
      replies::BodyAnswers reads_only{.has_reads = true};
      if (body && body->content.has_core()) courier.deliver(body->ref, body, reads_only);
    }
    return true;
  }
  if (!reader.done()) return false;
  if (const auto* probe = std::get_if<wire::Probe>(&message)) {
    if (probe->sequences.size() > wire::kMaxProbed) return false;
    on_probe(datagram.run, origin, *probe);
  } else if (const auto* ask = std::get_if<wire::ParcelAsk>(&message)) {
    courier.on_parcel_ask(datagram.run, origin, *ask);
  } else if (std::holds_alternative<wire::DoorAsk>(message)) {
    if (turn_away_if_shut(datagram.run, origin)) return true;
    intake.on_let_in(datagram.run, origin);
    post.to_client(origin, datagram.run, wire::Door{true});
  } else {
    post.to_client(origin, datagram.run, applier.membership());
  }
  return true;
}

void ClientDoor::on_offer(const wire::BodyKey& key) {
  const bodies::BodyPtr body = pool.find(key);
  if (!body || body->names == 0) return intake.on_offer(key);
  // The follower has forgotten its entry, and the client's probes may not reach this replica.
  if (body->index <= applier.applied() && !duty.keeps_answers_of(body->index)) {
    post.to_client(body->ref.origin, key.id.run, wire::BodyGone{key.id.sequence});
  }
}

bool ClientDoor::in_the_way(bool committed) const {
  // Without peers to time, a restarted replica could not tell that the waiting clients flood it.
  if (catch_up.far_behind() || roster.crowding().flooded() || restarted) return true;
  if (lookout.hears_only_clients() && !context.leads()) return true;
  if (context.now >= last_shut + peers::kOpeningTime) return false;
  // New bodies would only delay an election, or the older ones that the log waits for.
  return (!committed && !context.leads()) ||
         ((repair.starved() || context.catching_up) && roster.crowding().lately());
}

void ClientDoor::poll(bool committed) {
  if (const ReplicaSet stalled = lookout.poll()) {
    TESSERA_MARK("door shut for a stalled peer");
    for (const auto& [run, origin] : intake.heard_since(context.now - kLately)) {
      post.to_client(origin, run, wire::Stalled{stalled});
    }
  }
  if (restarted && context.leader != kNoReplica) {
    // The group has gone on meanwhile, so no clients have piled up.
    if (context.now < *restarted + context.settings.election_timeout / 2)
      last_shut = Instant::min();
    restarted.reset();
  }
  const bool was_shut = std::exchange(shut, in_the_way(committed));
  if (!shut) return;
  const Instant before = std::exchange(last_shut, context.now);
  if (was_shut || context.now <= before + context.settings.heartbeat) return;  // Nobody was let in.
  // Their next bodies would come through the queue, and they would add to it until then.
  for (const auto& [run, origin] : intake.heard_since(context.now - kLately)) {
    turn_away_if_shut(run, origin);
  }
}

bool ClientDoor::turn_away_if_shut(Run run, const wire::Origin& origin) {
  const Duration turn(run.high % peers::kOpeningTime.count());
  if (context.now > last_shut + context.settings.heartbeat + turn) return false;
  intake.on_turned_away(run, origin);
  post.to_client(origin, run, wire::Door{false, roster.crowding().own_queue_ms()});
  return true;
}

void ClientDoor::on_probe(Run run, const wire::Origin& origin, const wire::Probe& probe) {
  turn_away_if_shut(run, origin);
  // A hollow replica has no answers, but may be the only way for a body to reach the leader.
  if (!context.votes() || context.catching_up) return;
  bool pending = false;
  for (const uint64_t sequence : probe.sequences) pending |= answer_probe({run, sequence}, origin);
  if (pending) post.to_client(origin, run, wire::BodiesPending{});
}

bool ClientDoor::answer_probe(const wire::BodyId& id, const wire::Origin& origin) {
  const bodies::BodyPtr body = pool.find({id, {}});
  if (body && body->names > 0) {
    if (body->index > applier.applied()) return true;
    if (!duty.on_probe(*body)) post.to_client(origin, id.run, wire::BodyGone{id.sequence});
    return false;
  }
  // Only the leader needs the body now. For a follower it must not be in the way of an election.
  const bool takes_bodies =
      context.leads() || (context.settings.spread == Spread::kMulticast &&
                          context.leader != kNoReplica && !roster.crowding().lasting());
  const bool has_room = (body && body->known()) || pool.has_room(false);
  if ((body && body->queued) || !takes_bodies || !has_room) return true;
  TESSERA_MARK("probe finds a body missing");
  pool.expect(id, origin);  // Or its pieces would be taken for late copies.
  wire::BodyMissing missing{id.sequence, {wire::kEverything}};
  if (body && body->known()) {
    missing.ranges = body->content.coverage().missing({0, body->ref.shape.size()});
  }
  post.to_client(origin, id.run, std::move(missing));
  return false;
}

}  // namespace tessera::replica
