#pragma once

#include "tessera/bodies/intake.h"
#include "tessera/replica/applier.h"
#include "tessera/replica/lookout.h"
#include "tessera/transfers/catch_up.h"

namespace tessera::replica {

// Handles what clients send, and tells them to send no bodies while those would only be in the way.
struct ClientDoor {
  peers::Context& context;
  const peers::Roster& roster;
  peers::Post& post;
  bodies::Pool& pool;
  bodies::Intake& intake;
  const bodies::Repair& repair;
  replies::Duty& duty;
  replies::Courier& courier;
  const Applier& applier;
  const transfers::CatchUp& catch_up;
  Lookout lookout{context, roster};
  bool shut = false;
  Instant last_shut = Instant::min();
  // Set from a restart until a leader is heard.
  std::optional<Instant> restarted = context.term > Term{} ? std::optional(context.now)
                                                           : std::nullopt;

  // False if the message makes no sense.
  [[nodiscard]] bool on_datagram(const Datagram& datagram);
  // A follower holds this body, and has not seen it ordered.
  void on_offer(const wire::BodyKey& key);
  // `committed` says whether a leader is known, and its term has committed an entry.
  void poll(bool committed);

 private:
  [[nodiscard]] bool in_the_way(bool committed) const;
  // Returns whether it did.
  bool turn_away_if_shut(Run run, const wire::Origin& origin);
  void on_probe(Run run, const wire::Origin& origin, const wire::Probe& probe);
  // Returns whether the client should just wait.
  bool answer_probe(const wire::BodyId& id, const wire::Origin& origin);
};

}  // namespace tessera::replica
