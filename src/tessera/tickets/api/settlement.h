// A group that was recovered with a loss settles with the others before it sells again: they work
// out which group has each event. See docs/state.md.
#pragma once

#include <span>
#include <string>

#include "tessera/replication/wire/generation.h"
#include "tessera/tickets/api/series.h"

namespace tessera::api {

// The first log format with settlements.
constexpr uint8_t kSettlementFormat = 6;

// The serial numbers that group 0 may have given out in the part of its log that it has lost.
struct SkippedSerials {
  uint64_t after_event = 0;
  uint64_t after_series = 0;
  uint64_t through = 0;

  // Never true of a date, whose number does not tell its age.
  [[nodiscard]] bool contains(EventId event) const {
    const uint64_t serial = serial_of(event & ~kSeriesBit);
    return !is_date(event) && serial > (is_series(event) ? after_series : after_event) &&
           serial <= through;
  }
  bool operator==(const SkippedSerials&) const = default;
};

// The last time that a group lost part of its log.
struct Loss {
  using Growable = void;
  GroupId group = 0;
  Generation generation{};  // That began after it.
  // Only for group 0: those of this loss, after those of the earlier ones that it remembers. A
  // group that has only heard of the loss from its own recovery lacks them, until it settles.
  std::vector<SkippedSerials> skipped;
  bool operator==(const Loss&) const = default;
};

// Of the group's loss in the list, or 0.
Generation generation_in(std::span<const Loss> losses, GroupId group);
// Enters the loss, unless the list has all of it or a later one of its group. Returns whether it
// did.
bool add_loss(std::vector<Loss>& losses, const Loss& loss);

// What a settlement has made of an event that the loss touched.
enum class Fate : uint8_t {
  kMovedOn,     // It had moved to `group` in the lost part, and took all its sales along.
  kOlderCopy,   // It sells in `group`, from a copy that was made before it last moved.
  kLost,        // No copy is left, so it counts as archived.
  kNotCreated,  // The catalogue lists it, but its group does not have it.
  kPaused,      // The catalogue has it as archived, but the copy that is left was not.
  kUnnamed,     // The catalogue had lost it, and lists it under unnamed().
};

struct Finding {
  EventId event = 0;
  Fate fate = Fate::kMovedOn;
  GroupId group = 0;
  auto operator<=>(const Finding&) const = default;
};

// One sentence for the operator.
std::string describe(const Finding& finding);
// What the catalogue calls an event whose name it has lost.
std::string unnamed(EventId event);

// A group keeps no more findings than this.
constexpr size_t kMaxFindings = 100'000;

// Of a group's last loss.
struct Settlement {
  Generation generation{};  // 0 if it has had none.
  bool settled = false;
  std::vector<Finding> findings;  // Ascending.
  bool operator==(const Settlement&) const = default;
};

}  // namespace tessera::api
