#pragma once

#include "tessera/host/client/embedded_client.h"

namespace tessera::server {

// Tells group 0 that a group has begun, whether it is open, and how many its cluster file lists,
// until that has heard. A group that learns that it has been written off retires.
class Enrolment {
 public:
  explicit Enrolment(api::NoteGroups note) : note_(note) {}

  // Call it now and then. `client` must be closed before this is destroyed.
  void poll(client::EmbeddedClient& client, Instant now) {
    if (now < due_) return;
    due_ = kNever;
    client.submit(next_, [this, again = now + kGap](client::Reply&& reply) {
      if (!reply.result) {
        due_ = again;
      } else if (const auto* own = reply.get<api::Located>()) {
        note_.open = own->state < api::GroupState::kClosed;
        go_on({.command = note_});
      } else if (reply.is(api::Status::kGroupClosed) && next_.event == api::kCatalogue) {
        go_on({api::group_scope(note_.from), api::SetGroupState{api::GroupState::kRetiring}});
      }
    });
  }

 private:
  static constexpr Duration kGap = 1s;

  void go_on(client::Request request) {
    next_ = std::move(request);
    due_ = Instant::min();
  }

  api::NoteGroups note_;
  // A read, since a new leader's own state may still lack entries.
  client::Request next_{api::group_scope(note_.from), api::Locate{}};
  Instant due_ = Instant::min();
};

}  // namespace tessera::server
