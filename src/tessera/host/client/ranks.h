#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/replication/channel/call.h"
#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/status.h"

namespace tessera::client {

// Ranks the calls that an overload may shed. A release frees seats, so it goes first. A hold goes
// last if its event has lately refused most of this client's holds, since it will probably be
// refused too. The rank only orders calls: the group alone says that an event is sold out.
// Reads of a waiting list's offers go first, since offers run out. Buyers who keep asking for their
// place in line go last, so that they crowd out nobody who has yet to join.
class Ranks {
 public:
  [[nodiscard]] static bool is_hold(const api::Command& command);

  [[nodiscard]] channel::Rank rank(api::EventId event, const api::Command& command, Instant now);
  void on_hold_answered(api::EventId event, api::Status status);

 private:
  // Up by one for a hold that found no seats, down by three for one that did, and halved each
  // second. Events without a recent refusal have no entry.
  absl::flat_hash_map<api::EventId, int> refusals_;
  Instant halved_;
};

}  // namespace tessera::client
