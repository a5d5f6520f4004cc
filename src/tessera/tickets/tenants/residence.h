#pragma once

#include "tessera/compat/tenants/quirks.h"
#include "tessera/tickets/api/placement.h"
#include "tessera/tickets/state/key.h"

namespace tessera::tenants {

// Global: a tenant's ID -> its Residence.
constexpr state::Table kResidencesTable = 160;

enum class Stay : uint8_t {
  kHere,      // It sells here, or was archived here.
  kFrozen,    // The copy here is whole, and `peer` may have started the event.
  kArriving,  // It belongs to `peer`, which is sending a copy.
  kAway,      // `peer` had it at this epoch.
};

// What one group knows of where a tenant is. It is kept for good.
struct Residence {
  using Growable = void;
  struct Stashed {
    uint64_t number = 0;
    bool ends_crate = false;
  };

  Stay stay = Stay::kHere;
  // As in api::Arrival.
  Position lead = 0;
  UnixMs floor = 0;

  uint64_t epoch = 0;
  GroupId peer = 0;
  uint64_t entered = 0;  // The highest epoch at which it is known to have started anywhere.
  uint64_t arrival = 0;  // The number of its last here.
  UnixMs since = 0;      // When it arrived, or began to.
  bool pinned = false;

  // While it leaves.
  std::optional<GroupId> bound_for;
  bool by_balancer = false;
  uint8_t claims = 0;
  uint64_t mover = 0;
  Stamp frozen_at;
  api::MoveProblem problem = api::MoveProblem::kNone;

  // While it arrives.
  uint64_t next_piece = 0;
  std::vector<Stashed> stashed;  // Ascending.
  uint64_t bytes = 0;

  bool pin_there = false;  // While it leaves: its target is to pin it.
  UnixMs fed_at = 0;       // While it arrives: when its last piece did.
  // Before format 4, while it is frozen: the gaps in the log since, which alone age no hold.
  uint64_t skipped_ms = 0;

  // Moves on to the epoch at which it has stayed.
  void end_attempt() {
    epoch += 2;
    mover = 0;
  }
  [[nodiscard]] bool in_transit() const { return bound_for || stay == Stay::kArriving; }
  // What the event shows for the stamp of a request of that format. Log time that steps far back
  // takes `floor` below zero.
  [[nodiscard]] Stamp shown(Stamp stamp, uint8_t format) const {
    const bool binds = static_cast<int64_t>(floor) > 0 || quirk::kFloorWraps.in(format);
    return {stamp.position + lead, binds ? std::max(stamp.time, floor) : stamp.time};
  }
};

// That of an event without a record: it is where it was created.
inline Residence birth_residence(api::EventId event, GroupId here) {
  const GroupId birthplace = api::group_of(event);
  return {.stay = birthplace == here ? Stay::kHere : Stay::kAway, .peer = birthplace};
}

}  // namespace tessera::tenants
