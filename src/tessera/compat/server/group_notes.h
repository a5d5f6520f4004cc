#pragma once

#include "tessera/host/client/embedded_client.h"

namespace tessera::server {

// A group that began before format 4 never waited for group 0, so each of its leaders runs this.
// It tells group 0 that the group has begun, whether it is open, and how many its cluster file
// lists, until that has heard. A group that learns that it has been written off stops selling what
// group 0 has archived, and retires. It goes on reporting until it has closed, since it may be
// written off again. Once group 0 has heard, a group that is unheard logs the receipt of
// compat/moves/unheard.h. Its followers then run this too, since their leader may be of an earlier
// release.
class GroupNotes {
 public:
  // `step` has the pass and the seal of a replica.
  GroupNotes(api::NoteGroups note, api::MoveStep step);

  // Call it now and then. `client` must be closed before this is destroyed. Returns whether it has
  // submitted a call.
  bool poll(client::EmbeddedClient& client, bool unheard, Instant now);

 private:
  // A read, since a new leader's own state may still lack entries.
  [[nodiscard]] client::Request first() const {
    return {api::group_scope(note_.from), api::Locate{}};
  }
  void follow(const client::Reply& reply, Instant asked);
  void go_on(client::Request request, Instant when = Instant::min());

  api::NoteGroups note_;
  api::MoveStep receipt_;
  client::Request next_ = first();
  Instant due_ = Instant::min();
  api::EventId listed_ = 0;  // How far the catalogue has been read.
};

}  // namespace tessera::server
