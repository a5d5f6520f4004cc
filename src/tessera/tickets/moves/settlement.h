// A backup copies its groups in turn, so it may catch an event in several. These say which keeps
// it.
#pragma once

#include "tessera/tickets/moves/holdings.h"

namespace tessera::moves {

// What one group's copy has of an event.
struct Stake {
  enum Kind : uint8_t { kRecord, kWhole, kArchived };
  api::EventId event = 0;
  GroupId group = 0;
  Kind kind = kRecord;
  uint64_t epoch = 0;
  bool moved = false;  // It has a residence.
};

struct Ruling {
  api::EventId event = 0;
  GroupId group = 0;
  uint64_t epoch = 0;
};

std::vector<Stake> stakes_of(const Holdings& holdings);
// `groups` are those of the backup, and `stakes` all of theirs. Throws std::runtime_error if an
// event is in none.
std::vector<Ruling> rule(std::vector<Stake> stakes, const std::vector<GroupId>& groups);
// Afterwards each event is at rest in its one group, and the others know where.
void settle(Holdings& holdings, const std::vector<Ruling>& rulings);

}  // namespace tessera::moves
