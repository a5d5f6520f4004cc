#include "tessera/tickets/inventory/runs.h"

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::inventory {

bool normalize(api::SeatRuns& seats) {
  if (seats.size() > 1) std::sort(seats.begin(), seats.end());
  size_t kept = 0;
  uint64_t end = 0;
  for (const api::SeatRun run : seats) {
    if (run.count == 0 || run.first < end) return false;
    if (kept > 0 && run.first == end) {
      seats[kept - 1].count += run.count;
    } else {
      seats[kept++] = run;
    }
    end = uint64_t{run.first} + run.count;
    if (end > UINT32_MAX) return false;
  }
  while (seats.size() > kept) seats.pop_back();
  return true;
}

bool normalize(api::Places& places) {
  if (places.standing.count == 0) places.standing = {};
  return normalize(places.seats) && count_of(places) > 0;
}

api::SeatRuns without(const api::SeatRuns& seats, const api::SeatRuns& removed) {
  api::SeatRuns rest;
  const api::SeatRun* cut = removed.begin();
  for (const api::SeatRun run : seats) {
    uint32_t at = run.first;
    const uint32_t end = run.first + run.count;
    for (; cut != removed.end() && cut->first < end; ++cut) {
      if (cut->first > at) rest.push_back({at, cut->first - at});
      at = std::max(at, cut->first + cut->count);
      if (at >= end) break;  // This cut may reach into the next run too.
    }
    if (at < end) rest.push_back({at, end - at});
  }
  return rest;
}

api::SeatRuns either(api::SeatRuns seats, const api::SeatRuns& more) {
  const api::SeatRuns added = without(more, seats);
  const auto middle = seats.insert(seats.end(), added.begin(), added.end());
  std::inplace_merge(seats.begin(), middle, seats.end());
  api::SeatRuns joined;
  for (const api::SeatRun run : seats) append_run(joined, run);
  return joined;
}

api::Places without(const api::Places& places, const api::Places& removed) {
  api::Places rest{without(places.seats, removed.seats)};
  if (places.standing.count > removed.standing.count) {
    rest.standing = places.standing;
    rest.standing.count -= removed.standing.count;
  }
  return rest;
}

api::Places joined(api::Places places, const api::Places& added) {
  places.seats.insert(places.seats.end(), added.seats.begin(), added.seats.end());
  TESSERA_CHECK(normalize(places.seats));
  if (added.standing.count > 0) places.standing.pool = added.standing.pool;
  places.standing.count += added.standing.count;
  return places;
}

bool includes(const api::Places& whole, const api::Places& part) {
  const bool standing = part.standing.count == 0 || (part.standing.pool == whole.standing.pool &&
                                                     part.standing.count <= whole.standing.count);
  return standing && without(part.seats, whole.seats).empty();
}

}  // namespace tessera::inventory
