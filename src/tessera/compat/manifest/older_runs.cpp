#include "tessera/compat/manifest/older_runs.h"

#include <algorithm>
#include <utility>

#include "tessera/tickets/manifest/labels.h"

namespace tessera::manifest::older {
namespace {

// Steps of 1 and 2 from each seat to the next, and 0 where the labels don't tell.
using Steps = std::span<const int64_t>;

std::vector<int64_t> steps_of(std::span<const std::string> labels) {
  std::vector<int64_t> steps;
  for (size_t i = 1; i < labels.size(); ++i) {
    steps.push_back(distance(labels[i - 1], labels[i]).value_or(0));
  }
  return steps;
}

bool turns(Steps steps) { return std::ranges::min(steps) < 0 && std::ranges::max(steps) > 0; }

// An odd or an even side, or both where they meet, as in 5 3 1 2 4. In 1 2 4, seat 3 is missing.
bool counts_in_twos(Steps steps, bool row_has_ones) {
  const auto ones = std::ranges::count(steps, 1) + std::ranges::count(steps, -1);
  if (ones == 0) return steps.size() > 1 || !row_has_ones;
  return ones == 1 && turns(steps);
}

// Each stretch between two jumps has a numbering of its own, as in 1 3 5 101 102 103.
size_t next_jump(Steps steps, size_t start) {
  while (start < steps.size() && std::abs(steps[start]) <= 2) ++start;
  return start;
}

// A step of 1 that is not among three numbers running, as those of 1 3 5 6 7 are.
bool is_lone_one(Steps steps, size_t at) {
  return std::abs(steps[at]) == 1 && (at == 0 || steps[at - 1] != steps[at]) &&
         (at + 1 == steps.size() || steps[at + 1] != steps[at]);
}

// Whether a stretch is odd and even sides, rather than a count with seats left out, as 1 2 4 5 is.
bool is_sides(Steps steps) {
  size_t twos = 0;
  size_t ones = 0;
  size_t lone_ones = 0;
  bool twos_running = false;
  for (size_t at = 0; at < steps.size(); ++at) {
    twos += std::abs(steps[at]) == 2 ? 1 : 0;
    ones += std::abs(steps[at]) == 1 ? 1 : 0;
    lone_ones += is_lone_one(steps, at) ? 1 : 0;
    twos_running |= at > 0 && std::abs(steps[at]) == 2 && steps[at] == steps[at - 1];
  }
  if (twos == 0) return false;
  return turns(steps) || (twos > lone_ones && (twos_running || ones <= 1));
}

// Whether the numbers fall to 1, or 101, at this seat or the next, and then rise again.
bool is_centre(std::span<const std::string> labels, size_t at) {
  const auto number = [&](size_t place) {
    return place < labels.size() ? number_in(labels[place]).value_or(Counter{.value = -1}).value
                                 : -1;
  };
  const size_t lowest = number(at) < number(at + 1) ? at : at + 1;
  const size_t other = lowest == at ? at + 1 : at;
  const size_t beyond = 2 * other - lowest;
  return (number(lowest) == 0 || number(lowest) % 100 == 1) &&
         number(other) == number(lowest) + 1 && number(2 * lowest - other) > number(lowest) &&
         (number(beyond) < 0 || number(beyond) > number(other));
}

// Whether the row is odd up to this step and even after it, or the reverse, as 1 3 9 10 4 2 is. It
// must also turn or go in twos somewhere, since 3 7 8 12 may be what is left of a count. A pair
// such as 101 102 begins a count of its own between the sides.
bool divides_row(std::span<const std::string> labels, Steps steps, size_t at) {
  const auto lower = number_in(labels[steps[at] > 0 ? at : at + 1]);
  if (lower && lower->value % 100 == 1) return false;
  const auto is_even = [](int64_t step) { return step != 0 && step % 2 == 0; };
  return at > 0 && at + 1 < steps.size() && std::ranges::all_of(steps.first(at), is_even) &&
         std::ranges::all_of(steps.subspan(at + 1), is_even) &&
         (turns(steps) || std::ranges::count(steps, 2) + std::ranges::count(steps, -2) > 0);
}

std::vector<size_t> find_changes_of_side(std::span<const std::string> labels) {
  const std::vector<int64_t> steps = steps_of(labels);
  const auto changes_after = [&](size_t at) {
    if (steps[at] == 0) {  // The sides may have their own letters, as in 1L 3L 2R 4R.
      const auto one = number_in(labels[at]);
      const auto next = number_in(labels[at + 1]);
      return one && next && (one->value + next->value) % 2 == 1;
    }
    return is_lone_one(steps, at);
  };
  std::vector<size_t> changes;
  for (size_t start = 0, end = 0; start < steps.size(); start = end + 1) {
    end = next_jump(steps, start);
    const bool sides = is_sides(Steps(steps).subspan(start, end - start));
    for (size_t at = start; at < end; ++at) {
      if (changes_after(at) && (sides || divides_row(labels, steps, at)) && !is_centre(labels, at))
        changes.push_back(at + 1);
    }
  }
  return changes;
}

bool counts_in_ones(std::span<const std::string> labels, bool is_side) {
  const std::vector<int64_t> steps = steps_of(labels);
  for (size_t at = 0; at < steps.size(); ++at) {
    if (std::abs(steps[at]) == 1 && !(is_side && is_centre(labels, at))) return true;
  }
  return false;
}

std::vector<size_t> find_gaps(std::span<const std::string> labels, bool row_has_ones) {
  const std::vector<int64_t> steps = steps_of(labels);
  std::vector<size_t> gaps;
  for (size_t start = 0, end = 0; start < steps.size(); start = end + 1) {
    end = next_jump(steps, start);
    const bool in_twos = counts_in_twos(Steps(steps).subspan(start, end - start), row_has_ones);
    for (size_t i = start; i < end && !in_twos; ++i) {
      if (std::abs(steps[i]) == 2) gaps.push_back(i + 1);
    }
    if (end < steps.size()) gaps.push_back(end + 1);
  }
  return gaps;
}

// Seats that the file lists together.
struct Piece {
  api::Row row;
  bool one_by_one = false;
  bool named = false;    // A `run` cell says that they adjoin, whatever their labels.
  bool is_side = false;  // It was cut from a longer one, at a change of side.
};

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
std::vector<Piece> with_sides_apart(const std::vector<Piece>& stretches) {
  std::vector<std::string> seats;
  for (const Piece& stretch : stretches)
    seats.insert(seats.end(), stretch.row.seats.begin(), stretch.row.seats.end());
  const std::vector<size_t> changes = find_changes_of_side(seats);
  auto change = changes.begin();
  std::vector<Piece> sides;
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

void append_runs(const std::vector<Piece>& stretches, std::vector<api::Row>& runs) {
  const bool has_ones = std::ranges::any_of(stretches, [](const Piece& stretch) {
    return stretch.one_by_one && counts_in_ones(stretch.row.seats, stretch.is_side);
  });
  for (const auto& [row, one_by_one, named, is_side] : stretches) {
    std::vector<size_t> gaps;
    if (one_by_one && !named) gaps = find_gaps(row.seats, has_ones);
    for (api::Row& run : cut(row, gaps)) runs.push_back(std::move(run));
  }
}

std::vector<Piece> pieces_of(std::span<const Stretch> stretches) {
  std::vector<Piece> pieces;
  for (const Stretch& stretch : stretches)
    pieces.push_back({stretch.row, stretch.one_by_one, !stretch.run.empty()});
  return pieces;
}

}  // namespace

std::vector<api::Row> runs_of_0_3_0(std::span<const Stretch> stretches) {
  std::vector<api::Row> runs;
  append_runs(with_sides_apart(pieces_of(stretches)), runs);
  return runs;
}

std::vector<api::Row> runs_of_0_2_0(std::span<const Stretch> stretches) {
  std::vector<api::Row> runs;
  append_runs(pieces_of(stretches), runs);
  return runs;
}

}  // namespace tessera::manifest::older
