#pragma once

#include "tessera/host/client/embedded_client.h"

namespace tessera::server {

// Tells group 0 that a group has begun, and how many its cluster file lists, until that has heard.
class Enrolment {
 public:
  explicit Enrolment(api::NoteGroups note) : note_(note) {}

  // Call it now and then. `client` must be closed before this is destroyed.
  void poll(client::EmbeddedClient& client, Instant now) {
    if (now < due_) return;
    due_ = kNever;
    client.submit({.command = note_}, [this, again = now + kGap](client::Reply&& reply) {
      if (!reply.result) due_ = again;
    });
  }

 private:
  static constexpr Duration kGap = 1s;

  api::NoteGroups note_;
  Instant due_ = Instant::min();
};

}  // namespace tessera::server
