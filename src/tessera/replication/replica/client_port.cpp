#include "tessera/replication/replica/client_port.h"

#include "tessera/base/hooks.h"

namespace tessera::replica {

bool ClientPort::on_datagram(const Datagram& datagram, bodies::Bundle* bundle) {
  const wire::Origin origin{datagram.from, datagram.key == KeyKind::kOperator};
  if (bundle != nullptr) {
    context.stir();
    if (!catch_up.far_behind()) intake.on_bundle(datagram.run, origin, *bundle);
    return true;
  }
  wire::ToReplica message;
  Reader reader(datagram.message);
  if (!reader.get(message)) return false;
  // Gateways and other groups ask for the members all the time.
  if (!std::holds_alternative<wire::MembersAsk>(message)) context.stir();
  if (const auto* piece = std::get_if<wire::BodyPiece>(&message)) {
    return on_piece(datagram.run, origin, *piece, reader.rest());
  }
  if (const auto* submit = std::get_if<wire::Submit>(&message)) {
    intake.on_relayed(datagram.run);
    return relay.on_submit(datagram.run, origin, *submit, reader.rest());
  }
  if (!reader.done()) return false;
  if (const auto* probe = std::get_if<wire::Probe>(&message)) {
    if (probe->sequences.size() > wire::kMaxProbed) return false;
    on_probe(datagram.run, origin, *probe);
  } else if (const auto* ask = std::get_if<wire::ParcelAsk>(&message)) {
    courier.on_parcel_ask(datagram.run, origin, *ask, context.now);
  } else {
    on_members_ask(datagram.run, origin, std::get<wire::MembersAsk>(message));
  }
  return true;
}

void ClientPort::on_members_ask(Run run, const wire::Origin& origin, const wire::MembersAsk& ask) {
  post.to_client(origin, run, applier.membership());
  if (ask.own && origin.from_operator) roster.directory().learn(*ask.own);
  for (Whereabouts& heard : ask.news_among(roster.directory().whereabouts())) {
    post.to_client(origin, run, std::move(heard));
  }
}

bool ClientPort::on_piece(Run run, const wire::Origin& origin, const wire::BodyPiece& piece,
                          ByteView bytes) {
  if (!bodies::fits(piece, bytes)) return false;
  if (!catch_up.far_behind()) intake.on_piece(run, origin, piece, bytes);
  if (TESSERA_PLANTED("local_read")) {
    const auto body = pool.find({{run, piece.sequence}, piece.digest});
    replies::BodyAnswers reads_only{.has_reads = true};
    if (body && body->content.has_core()) courier.deliver(body->ref, body, reads_only);
  }
  return true;
}

void ClientPort::on_offer(const wire::BodyKey& key) {
  const bodies::BodyPtr body = pool.find(key);
  if (!body || body->names == 0) return intake.on_offer(key);
  // The follower has forgotten its entry, and the client's probes may not reach this replica.
  if (body->index <= applier.applied() && !duty.keeps_answers_of(body->index) &&
      !courier.prepares(body->ref.key)) {
    courier.give_up(body->ref);
  }
}

void ClientPort::on_probe(Run run, const wire::Origin& origin, const wire::Probe& probe) {
  if (!probe.sequences.empty() && probe.sequences.front() > wire::kFirstRelayed) {
    return on_relayed_probe(run, origin, probe);
  }
  // A thin client that asks about its relay is counted there.
  if (!probe.sequences.empty() || !post.feedback().grant.relay) intake.on_probe(run, origin);
  // A hollow replica has no answers, but may be the only way for a body to reach the leader.
  const bool takes_part = context.votes() && !context.catching_up;
  bool pending = !takes_part || probe.sequences.empty();
  for (const uint64_t sequence : probe.sequences) {
    if (takes_part) pending |= answer_probe({run, sequence}, origin);
  }
  if (pending) post.to_client(origin, run, wire::BodiesPending{});
}

void ClientPort::on_relayed_probe(Run run, const wire::Origin& origin, const wire::Probe& probe) {
  intake.on_relayed(run);
  bool pending = false;
  for (const uint64_t sequence : probe.sequences) {
    if (relay.holds({run, sequence})) {
      pending = true;
    } else {
      post.to_client(origin, run, wire::BodyMissing{sequence, {wire::kEverything}});
    }
  }
  if (pending) post.to_client(origin, run, wire::BodiesPending{});
}

bool ClientPort::answer_probe(const wire::BodyId& id, const wire::Origin& origin) {
  const bodies::BodyPtr body = pool.find({id, {}});
  if (body && body->names > 0) {
    if (body->index > applier.applied()) return true;
    if (duty.on_probe(*body)) return courier.prepares(body->ref.key);
    if (courier.prepares(body->ref.key)) return true;
    post.to_client(origin, id.run,
                   wire::BodyGone{id.sequence, wire::name_of(body->ref.key.digest)});
    return false;
  }
  // Only the leader needs the body now. For a follower it must not be in the way of an election.
  const bool takes_bodies =
      context.leads() || (context.settings.spread == Spread::kMulticast && roster.grant_is_live() &&
                          !roster.paths().stays_queued());
  const bool has_room = (body && body->known()) || pool.has_room(false);
  if ((body && body->queued) || !takes_bodies || !has_room) return true;
  TESSERA_MARK("probe finds a body missing");
  pool.expect(id, origin);  // Or its pieces would be taken for late copies.
  wire::BodyMissing missing{id.sequence, {wire::kEverything}, intake.highest_of(id.run)};
  if (body && body->known()) {
    missing.ranges = body->content.coverage().missing({0, body->ref.shape.size()});
  }
  post.to_client(origin, id.run, std::move(missing));
  return false;
}

}  // namespace tessera::replica
