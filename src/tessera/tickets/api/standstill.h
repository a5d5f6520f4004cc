#pragma once

#include "tessera/tickets/api/types.h"

namespace tessera::api {

// A stretch of log time that aged no hold. For a group's scope it is a gap or a step back between
// two entries. For an event it lasts from a freeze until the event sells again, in that group or in
// another, and the stamps are those that the event shows.
struct Standstill {
  EventId scope = 0;
  Stamp from;
  Stamp to;
  uint64_t number = 0;  // Counts those that ended in its group, from 1.
  bool operator==(const Standstill&) const = default;
};

}  // namespace tessera::api
