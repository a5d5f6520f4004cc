#include "tessera/tickets/manifest/aisles.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr size_t kMaxAisleColumns = 4;

// Where a heading puts the aisle. A seat that is just "on the aisle" may have it on either hand.
enum class Side : uint8_t { kBefore, kAfter, kBetween, kEither };

bool contains(std::string_view heading, std::initializer_list<absl::string_view> parts) {
  const std::string text = folded(heading);
  return std::ranges::any_of(parts,
                             [&](absl::string_view part) { return absl::StrContains(text, part); });
}

Side side_in(std::string_view heading) {
  if (contains(heading, {"after", "follow"})) return Side::kAfter;
  if (contains(heading, {"before", "preced"})) return Side::kBefore;
  return contains(heading, {"between", "break", "gap"}) ? Side::kBetween : Side::kEither;
}

bool is_marked(std::string_view cell) {
  if (cell == "✗" || cell == "☐" || among("falsch faux falso middle", folded(cell))) return false;
  return cell == "*" || cell == "+" || (!is_nothing(cell) && !says_no(cell));
}

}  // namespace

bool names_an_aisle(std::string_view heading) { return contains(heading, {"aisle", "gangway"}); }

bool is_beside(const Line::Rival& aisle, std::span<const std::string> seats) {
  if (seats.empty() || !is_marked(aisle.cell)) return true;
  const Side side = side_in(aisle.heading);
  if (side != Side::kEither) {
    // In a run, 1 may be the seat.
    const bool names_seat = has_digit(aisle.cell) ? aisle.cell != "1" || seats.size() > 1
                                                  : std::ranges::count(seats, aisle.cell) > 0;
    return !names_seat || (side != Side::kBetween &&
                           aisle.cell == (side == Side::kAfter ? seats.back() : seats[0]));
  }
  if (seats.size() < 3 || contains(aisle.heading, {"width"})) return true;
  std::vector<std::string> words = words_of(aisle.cell);
  if (words.size() == 2 && among("aisle gangway", words[0])) words.erase(words.begin());
  // The number of the aisle that leads to the seats.
  if (words.size() == 1 &&
      among("aisle aisleno aislenumber aislename aisleid entryaisle entranceaisle nearestaisle "
            "gangway gangwayno gangwaynumber",
            letters_of(aisle.heading)))
    return true;
  return std::none_of(seats.begin() + 1, seats.end() - 1, [&](const std::string& seat) {
    return has_digit(seat) && std::ranges::count(words, folded(seat)) > 0;
  });
}

void Aisles::add(const Line& line, std::span<const Stretch> stretches) {
  if (std::ranges::count(line.rivals, Column::kRun, &Line::Rival::column) == 0) return;
  const auto seat = static_cast<uint32_t>(seats_.size());
  seats_.emplace_back(stretches.size() - 1, stretches.back().row.seats.size());
  for (const Line::Rival& rival : line.rivals) {
    if (rival.column != Column::kRun) continue;
    const bool marked = is_marked(rival.cell);
    if (const Side side = side_in(rival.heading); side != Side::kEither) {
      if (marked && side != Side::kAfter) after_aisles_.push_back(seat);
      if (marked && side != Side::kBefore) after_aisles_.push_back(seat + 1);
      continue;
    }
    std::vector<Streak>& streaks =
        marks_.try_emplace(std::string(rival.heading), Marks{line.number}).first->second.streaks;
    if (marks_.size() > kMaxAisleColumns)
      throw BadLine("too many columns are about aisles; delete those that should not count");
    const Checksum cell = checksum_of(bytes_of(folded(rival.cell)));
    if (streaks.empty() || streaks.back().cell != cell) streaks.push_back({cell, marked, seat});
    ++streaks.back().count;
  }
}

// As "1 1 1 2 2": each name has some seats, side by side. But "N N Y Y" are flags.
std::optional<std::vector<uint32_t>> Aisles::read_as_names(std::span<const Streak> streaks) {
  if (streaks.size() > 1 && !std::ranges::all_of(streaks, &Streak::is_marked) &&
      read_as_flags(streaks))
    return std::nullopt;
  std::vector<uint32_t> starts;
  absl::flat_hash_set<uint64_t> names;
  for (const Streak& streak : streaks) {
    if ((streak.count < 2 && streaks.size() > 1) || !names.insert(streak.cell.value).second)
      return std::nullopt;
    starts.push_back(streak.first);
  }
  return starts;
}

// As "Y N Y Y N": an aisle has one seat on each side, so no three in a row are marked.
std::optional<std::vector<uint32_t>> Aisles::read_as_flags(std::span<const Streak> streaks) {
  std::vector<uint32_t> starts;
  uint32_t marked = 0;
  for (const Streak& streak : streaks) {
    marked = streak.is_marked ? marked + streak.count : 0;
    if (marked > 2) return std::nullopt;
    if (marked == 2) starts.push_back(streak.first + streak.count - 1);
  }
  return starts;
}

void Aisles::finish(std::span<Stretch> stretches, Import& import) const {
  std::vector<uint32_t> starts = after_aisles_;
  for (const auto& [heading, marks] : marks_) {
    auto found = read_as_names(marks.streaks);
    if (!found) found = read_as_flags(marks.streaks);
    if (found) {
      starts.insert(starts.end(), found->begin(), found->end());
      continue;
    }
    doubt(import, marks.line,
          fmt::format("the column {} does not plainly say where this row's aisles are; delete or "
                      "rename it, and mark any aisle by a change in a column \"run\"",
                      quoted(heading)));
  }
  for (const uint32_t seat : starts) {
    if (seat < seats_.size())
      stretches[seats_[seat].first].part_starts.push_back(seats_[seat].second);
  }
  for (Stretch& stretch : stretches) std::ranges::sort(stretch.part_starts);
}

}  // namespace tessera::manifest
