// Before format 4 a group could sell without group 0's knowing, so a write-off had to deal with its
// events. api::WriteOffGroup came in parts, with a trace for each event, and went to every group:
//
//   The others banned those events, so that none could move to them.
//   Group 0 archived them.
//   The group itself, if it turned up, forfeited them: it keeps them only to be exported.
//
// What is stored stays in force. A group that was written off then never leaves format 3.
#pragma once

#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/api/status.h"

namespace tessera::moves {
class Standing;
struct Holdings;
struct Stake;
}  // namespace tessera::moves

namespace tessera::moves::format_3 {

// As a group stores them.
struct WriteOffs {
  struct Ban {
    GroupId source = 0;
    api::EventId event = 0;
    auto operator<=>(const Ban&) const = default;
  };
  bool own = false;                     // This group has heard that it was written off.
  std::vector<api::EventId> forfeited;  // Of those that moved here: what group 0 has archived.
  std::vector<Ban> bans;                // Ascending.
};

// In any group but 0.
api::Status hear_of(Holdings& holdings, const api::WriteOffGroup& command);

bool is_banned(const Standing& standing, GroupId source, api::EventId event);
// Such an event neither sells nor leaves.
bool has_forfeited(const Holdings& holdings, api::EventId event);
// Whether it is a Pause, an ErasePayload or an Archive, or no command at all.
bool winds_up(const Request& request);
// Whether the write is to such an event, and is none of those.
bool is_forfeit(const Holdings& holdings, const Request& request);
// Throws std::runtime_error if a backup's stakes in one event show that it has escaped its bans.
void require_no_escape(std::span<const Stake> stakes, const Stake& best);

}  // namespace tessera::moves::format_3
