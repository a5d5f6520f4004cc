// Follows one event from group to group. Its stamps are its own, and this turns them back into
// those of each group's log.
#pragma once

#include "tessera/tickets/api/placement.h"
#include "tessera/tools/check/order.h"

namespace tessera::check {

// In the order of their events, and then of their first positions.
using Arrivals = std::span<const api::Arrival>;

class Itinerary {
 public:
  Itinerary(api::EventId event, Arrivals all, Standstills standstills);

  // Adds the mark to its group's log, as far as that is known.
  void add(const Mark& mark, MarkWriter& marks, Verdict& verdict) const;
  // Its own, and its groups' while it sold there, that end after one of its stamps, up to
  // another. They are in order.
  [[nodiscard]] std::vector<api::Standstill> standstills_between(Stamp last, Stamp next) const;
  // Takes each of the event's requests, in order, and checks that against real time and log time.
  void follow(const Mark& mark, bool rewound, Verdict& verdict);

 private:
  [[nodiscard]] api::Arrival stay_at(Position position) const;

  api::EventId event_;
  Arrivals arrivals_;
  Standstills standstills_;
  bool whole_ = true;  // Not if a group that it went through has been retired.
  std::optional<Mark> last_;
  std::optional<Mark> sent_last_;
};

}  // namespace tessera::check
