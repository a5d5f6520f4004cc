#include "tessera/tools/check/places.h"

#include <algorithm>

namespace tessera::check {
namespace {

bool covers(const api::SeatRuns& seats, api::SeatRun part) {
  return std::ranges::any_of(seats, [part](api::SeatRun run) {
    return run.first <= part.first && part.first + part.count <= run.first + run.count;
  });
}

}  // namespace

std::optional<api::Places> tidy(api::Places places) {
  std::sort(places.seats.begin(), places.seats.end());
  api::Places tidied;
  uint64_t end = 0;
  for (const api::SeatRun run : places.seats) {
    if (run.count == 0 || run.first < end) return std::nullopt;
    end = uint64_t{run.first} + run.count;
    if (end > UINT32_MAX) return std::nullopt;
    api::append_run(tidied.seats, run);
  }
  if (places.standing.count > 0) tidied.standing = places.standing;
  return tidied;
}

api::SeatRuns without(const api::SeatRuns& seats, const api::SeatRuns& removed) {
  api::SeatRuns left;
  for (const api::SeatRun run : seats) {
    for (api::SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
      if (!covers(removed, {seat, 1})) api::append_run(left, {seat, 1});
    }
  }
  return left;
}

api::Places without(const api::Places& places, const api::Places& removed) {
  const int left = places.standing.count - removed.standing.count;
  return {without(places.seats, removed.seats),
          left > 0 ? api::Standing{places.standing.pool, static_cast<uint16_t>(left)}
                   : api::Standing{}};
}

bool includes(const api::Places& whole, const api::Places& part) {
  const auto in_whole = [&](api::SeatRun run) { return covers(whole.seats, run); };
  return std::ranges::all_of(part.seats, in_whole) &&
         (part.standing.count == 0 || (part.standing.pool == whole.standing.pool &&
                                       part.standing.count <= whole.standing.count));
}

}  // namespace tessera::check
