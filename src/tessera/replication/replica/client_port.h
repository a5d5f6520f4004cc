#pragma once

#include "tessera/replication/replica/applier.h"
#include "tessera/replication/transfers/catch_up.h"

namespace tessera::replica {

// Handles what clients send.
struct ClientPort {
  peers::Context& context;
  const peers::Roster& roster;
  peers::Post& post;
  bodies::Pool& pool;
  bodies::Intake& intake;
  replies::Relay& relay;
  replies::Duty& duty;
  replies::Courier& courier;
  const Applier& applier;
  const transfers::CatchUp& catch_up;

  // False if the message makes no sense.
  [[nodiscard]] bool on_datagram(const Datagram& datagram, bodies::Bundle* bundle);
  // From a client, or from a peer that relays.
  [[nodiscard]] bool on_piece(Run run, const wire::Origin& origin, const wire::BodyPiece& piece,
                              ByteView bytes);
  // A follower holds this body, and has not seen it ordered.
  void on_offer(const wire::BodyKey& key);

 private:
  void on_members_ask(Run run, const wire::Origin& origin, const wire::MembersAsk& ask);
  void on_probe(Run run, const wire::Origin& origin, const wire::Probe& probe);
  void on_relayed_probe(Run run, const wire::Origin& origin, const wire::Probe& probe);
  // Returns whether the client should just wait.
  bool answer_probe(const wire::BodyId& id, const wire::Origin& origin);
};

}  // namespace tessera::replica
