// What follows from the groups' stakes after a loss. Unlike a backup's, they are read while the
// other groups go on moving events. docs/state.md says why that is safe.
#pragma once

#include <map>

#include "tessera/tickets/moves/settlement.h"
#include "tessera/tickets/moves/steps.h"

namespace tessera::moves {

// The cluster, as a settler found it both before and after it read the stakes.
struct Survey {
  struct Member {
    bool unsettled = false;
    bool closed = false;
    bool waits = false;  // And group 0 has not accepted it.
    bool operator==(const Member&) const = default;
  };

  std::vector<api::Loss> losses;
  GroupId count = 0;  // Of the numbers that have been given out.
  // Those that may have events, or know of some. Each is empty until it has answered.
  std::map<GroupId, std::optional<Member>> groups;
  std::vector<GroupId> retired;  // By the cluster file, though not by group 0.
  bool given_up = false;         // Group 0 already answers for the settler's own group.
  bool operator==(const Survey&) const = default;
};

// The steps to take, in this order.
struct Plan {
  std::vector<api::Finding> findings;
  // For birthplaces that have lost these events, and settled before this group's log turned up.
  std::map<GroupId, std::vector<Redirection>> reminders;
  std::map<GroupId, std::vector<Revival>> revivals;
  std::vector<Redirection> redirections;
  std::vector<Relisting> relistings;
  // Absent if an event that the catalogue needs has slipped between two groups' answers. The
  // stakes must then be read again.
  std::optional<Reopen> reopen;
  uint64_t epoch = 0;  // For the revivals.
};

// For the unsettled group `own`.
Plan plan_settlement(GroupId own, const Survey& survey, std::vector<Stake> stakes);

}  // namespace tessera::moves
