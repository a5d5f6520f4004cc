#include "tessera/tickets/manifest/stretches.h"

#include <algorithm>
#include <utility>

#include "tessera/tickets/manifest/adjacency.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// The parts of a row between these places in it.
std::vector<api::Row> cut(const api::Row& row, std::vector<size_t> ends) {
  ends.push_back(row.seats.size());
  std::vector<api::Row> parts;
  auto start = row.seats.begin();
  for (const size_t end : ends) {
    const auto stop = row.seats.begin() + static_cast<ptrdiff_t>(end);
    parts.push_back({row.label, row.tier, {std::exchange(start, stop), stop}});
  }
  return parts;
}

// The whole row shows its sides, since a tier may have as little of it as the 6 7 of 2 4 6 7 9.
std::vector<Stretch> with_sides_apart(const std::vector<Stretch>& stretches) {
  std::vector<std::string> seats;
  for (const Stretch& stretch : stretches)
    seats.insert(seats.end(), stretch.row.seats.begin(), stretch.row.seats.end());
  const std::vector<size_t> changes = find_changes_of_side(seats);
  auto change = changes.begin();
  std::vector<Stretch> sides;
  size_t first = 0;
  for (const auto& [row, one_by_one, named, is_side] : stretches) {
    std::vector<size_t> ends;
    for (; change != changes.end() && *change < first + row.seats.size(); ++change) {
      if (*change > first && one_by_one && !named) ends.push_back(*change - first);
    }
    for (api::Row& side : cut(row, ends))
      sides.push_back({std::move(side), one_by_one, named, !ends.empty()});
    first += row.seats.size();
  }
  return sides;
}

}  // namespace

void append_runs(const std::vector<Stretch>& stretches, std::vector<api::Row>& runs) {
  std::vector<Stretch> in_ascii = stretches;
  std::vector<std::string> written;
  for (Stretch& stretch : in_ascii) {
    for (std::string& seat : stretch.row.seats)
      written.push_back(std::exchange(seat, with_ascii_digits(seat)));
  }
  const size_t first = runs.size();
  append_cut_at_gaps(with_sides_apart(in_ascii), runs);
  // The cuts keep every seat, in order.
  auto next = written.begin();
  for (api::Row& run : std::span(runs).subspan(first)) {
    for (std::string& seat : run.seats) seat = std::move(*next++);
  }
}

void append_cut_at_gaps(const std::vector<Stretch>& stretches, std::vector<api::Row>& runs) {
  const bool has_ones = std::ranges::any_of(stretches, [](const Stretch& stretch) {
    return stretch.one_by_one && counts_in_ones(stretch.row.seats, stretch.is_side);
  });
  for (const auto& [row, one_by_one, named, is_side] : stretches) {
    std::vector<size_t> gaps;
    if (one_by_one && !named) gaps = find_gaps(row.seats, has_ones);
    for (api::Row& run : cut(row, gaps)) runs.push_back(std::move(run));
  }
}

}  // namespace tessera::manifest
