#pragma once

#include "tessera/bodies/intake.h"
#include "tessera/replica/applier.h"
#include "tessera/transfers/catch_up.h"

namespace tessera::replica {

// Handles what clients send.
struct ClientDoor {
  peers::Context& context;
  peers::Post& post;
  bodies::Pool& pool;
  bodies::Intake& intake;
  replies::Duty& duty;
  replies::Courier& courier;
  const Applier& applier;
  const transfers::CatchUp& catch_up;

  // False if the message makes no sense.
  [[nodiscard]] bool on_datagram(const Datagram& datagram);

 private:
  void on_probe(Run run, const wire::Origin& origin, const wire::Probe& probe);
  // Returns whether the client should just wait.
  bool answer_probe(const wire::BodyId& id, const wire::Origin& origin);
};

}  // namespace tessera::replica
