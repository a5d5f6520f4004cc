// A backup copies its groups in turn, so it may catch an event in several, and its catalogue is of
// a later moment than the rest. These say which group keeps an event, and make the catalogue agree.
// A running group that has lost part of its log settles by the same stakes: see plan.h.
#pragma once

#include "tessera/tickets/moves/holdings.h"

namespace tessera::moves {

// What one group's copy has of an event, or what the catalogue says of it.
struct Stake {
  // kAwaited: it is to be created in this group, by a restore's ruling or since its own has
  // retired.
  enum Kind : uint8_t { kListed, kRecord, kAwaited, kWhole, kArchived };
  api::EventId event = 0;
  GroupId group = 0;  // For kListed, the one that the catalogue names.
  Kind kind = kRecord;
  uint64_t epoch = 0;
  bool moved = false;  // It has a residence, or the catalogue has heard of one.
  GroupId peer = 0;    // Where it has gone, may have gone or comes from. Otherwise `group`.
  // As in inventory::Catalogue::Listing.
  bool retired = false;
  std::vector<std::string> names;
  // As in Residence.
  Stay stay = Stay::kHere;
  uint64_t entered = 0;
  std::optional<Digest> digest;  // Of a whole copy's first manifest, if a settler has asked.
};

struct StakePage {
  std::vector<Stake> stakes;
  std::optional<api::EventId> through;  // Absent on the last page.
};

struct Ruling {
  api::EventId event = 0;
  GroupId group = 0;
  uint64_t epoch = 0;
  bool archived = false;
  // It is whole, but the catalogue has it as archived, and another event has a name of its. Only
  // its own group can tell whether it was archived after its copy, or still sells under its ID.
  bool superseded = false;
};

// Those of about `most` events. A series and its dates are on one page.
StakePage stakes_after(const Holdings& holdings, api::EventId after, size_t most);
inline std::vector<Stake> stakes_of(const Holdings& holdings) {
  return stakes_after(holdings, 0, SIZE_MAX).stakes;
}
// Of one event's stakes: its archiving, or else its newest whole copy, if there is one.
const Stake& best_of(std::span<const Stake> stakes);
// `groups` are those of the backup, and `stakes` all of theirs. Throws std::runtime_error if an
// event is in none, or lives on in one after it was written off, unless the loss is accepted. It
// then counts as archived.
std::vector<Ruling> rule(std::vector<Stake> stakes, const std::vector<GroupId>& groups,
                         bool accept_loss = false);
// Afterwards each event is at rest in its one group, and the others and the catalogue know where.
void settle(Holdings& holdings, const std::vector<Ruling>& rulings);
// Has the heir's copy accept the groups whose own copies are open, even if they have closed since.
void enrol(Holdings& heir, const std::vector<GroupId>& open);

}  // namespace tessera::moves
