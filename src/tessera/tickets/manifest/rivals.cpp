#include "tessera/tickets/manifest/rivals.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/manifest/aisle_words.h"
#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/remarks.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

using enum Column;

constexpr std::string_view kInOnes = "consecutive continuous sequential";

bool alike(std::string_view one, std::string_view other) {
  return one == other ||
         (one.size() <= kMaxWordedBytes && compare::likeness(one) == compare::likeness(other));
}

// The cell may name the row too, as "A12" does.
bool is_seat(std::string_view cell, const Line& line, const std::string& seat) {
  return alike(cell, seat) || alike(cell, std::string(line[kRow]) + seat);
}

// Under "End" or "Start", a cell such as "North" or "19:30" is about something else.
bool is_end(const Line::Rival& rival, const Line& line, const std::string& seat) {
  return is_seat(rival.cell, line, seat) || (rival.vague && !distance(rival.cell, seat));
}

// Under a heading such as "Side" or "Numbering". The run has at least two seats.
bool step_agrees(const Line::Rival& rival, std::span<const std::string> seats) {
  const uint64_t step = std::abs(distance(seats[0], seats[1]).value_or(0));
  const std::vector<std::string> heading = words_in_heading(rival.heading);
  const bool is_side = folded(rival.heading) == "side";
  const bool is_flag = names_a_way_to_count(heading);
  if (const std::optional<uint64_t> number = parse_digits(rival.cell);
      number && !is_side && (!is_flag || number > 1))
    return number == step;
  const auto counts_in_ones = [](const std::vector<std::string>& said) {
    return has_any(said, kInOnes) && !has_any(said, "non not");
  };
  if (says_no(rival.cell)) return step != 1 || !counts_in_ones(heading);
  // "Odd only" and "yes" say what "Numbering" and "odd" do.
  const auto words = says_yes(rival.cell) ? heading : words_of(rival.cell);
  const bool odd = has_any(words, "odd odds o");
  const bool even = has_any(words, "even evens") || (has_any(words, "e") && !is_side);
  // Both words may mean all seats, but more often that the row has one kind or the other.
  if (odd || even || has_any(words, "oddeven evenodd parity")) {
    const std::optional<uint64_t> first = parse_digits(seats[0]);
    return step % 2 == 0 && (odd == even || !first || (*first % 2 == 1) == odd);
  }
  if (has_any(words, "alternate alternating other")) return step == 2;
  if (has_any(words, kInOnes) && !counts_in_ones(words)) return step != 1;
  return is_side || has_any(words, kInOnes) ||
         has_any(words,
                 "all both no n false standard normal left right ltr rtl ascending descending");
}

}  // namespace

bool Rivals::price_agrees(const Line::Rival& rival, const Places& places) const {
  if (!has_digit(rival.cell)) return true;
  try {
    const api::Money price = rival.column == kMinorPrice
                                 ? parse_minor_price(rival.cell)
                                 : parse_price(rival.cell, decimals_of(options_));
    return places.price && (price == *places.price || price == *places.price * places.count());
  } catch (const BadLine&) {
    return absl::ascii_isalpha(rival.cell[0]) || rival.cell[0] == '#';  // "Band 1" is no price.
  }
}

bool Rivals::agrees(const Line::Rival& rival, const Line& line, const Places& places) const {
  const std::span<const std::string> seats = places.seats;
  switch (rival.column) {
    case kSeat:
    case kFirstSeat:
      return seats.empty() ? rival.vague : is_end(rival, line, seats.front());
    case kLastSeat:
      return seats.empty() ? rival.vague : is_end(rival, line, seats.back());
    case kSeatRange:
      if (names_presence(rival.heading)) return !says_no(rival.cell) && !says_left_out(rival.cell);
      if (letters_of(rival.cell) == "noseat")
        return seats.empty() || places.channel == kAccessibleChannel;
      // "N" may be a no, or the seat that is left out.
      if (names_exceptions(rival.heading) && says_no(rival.cell))
        return rival.cell == "0" || std::ranges::none_of(seats, [&](const std::string& seat) {
                 return folded(seat).ends_with(folded(rival.cell));
               });
      if (seats.empty() || names_exceptions(rival.heading)) return rival.cell == "0";
      if (const auto range = range_in(rival.cell))
        return is_seat(range->first, line, seats.front()) &&
               is_seat(range->last, line, seats.back());
      [[fallthrough]];
    case kCount:
      // It may be an amount of money, unless it is too small for the run.
      if (among("total rowtotal", letters_of(rival.heading)))
        return rival.cell == "0" || parse_digits(rival.cell).value_or(UINT64_MAX) >= seats.size();
      return parse_digits(rival.cell) == places.count() || (seats.empty() && rival.cell == "0");
    case kStep:
      return seats.size() < 2 || step_agrees(rival, seats);
    case kRun:
      return leaves_whole(rival, seats);
    case kStanding:
      return parse_digits(rival.cell) == places.standing;
    case kPrice:
    case kMinorPrice:
      return price_agrees(rival, places);
    case kAccessible:
      return places.channel == kAccessibleChannel || !says_accessible(rival.cell);
    default:
      return alike(rival.cell, line[rival.column]);
  }
}

void Rivals::check(const Line& line, const Places& places, Settled settled) {
  if (line.seat_is_vague && !places.seats.empty()) watch_for_counter(line);
  if (line.rivals.empty() || import_.problems.size() >= kMaxProblems) return;
  const RowName row(line[kSection], line[kRow]);
  if (!row.second.empty()) places_[row] += places.seats.size();
  places_[{row.first, ""}] += places.seats.size();
  with_standing_[row.first] += places.count();
  total_ += places.count();
  if (settled == Settled::kAll) return;
  const bool is_pool = places.seats.empty();
  for (const Line::Rival& rival : line.rivals) {
    if (settled == Settled::kPrice && is_price(rival.column)) continue;
    if (is_nothing(rival.cell) || agrees(rival, line, places)) continue;
    std::string message = fmt::format(
        "{} under {} does not agree with the {} that the other columns give; correct the line, or "
        "delete or rename the column that should not count",
        quoted(rival.cell), quoted(rival.heading), is_price(rival.column) ? "price" : "places");
    const std::optional<uint64_t> number = parse_digits(rival.cell);
    if (!number || names_exceptions(rival.heading) || names_presence(rival.heading) ||
        (rival.column != kCount && rival.column != kSeatRange)) {
      doubt_about(line, places, std::move(message));
    } else if (claims_.empty() || claims_.back().row != row || claims_.back().places != number) {
      if (claims_.size() == api::kMaxSeats) throw BadLine(message);
      claims_.push_back({line.number, row, *number, std::move(message), is_pool});
    }
  }
}

void Rivals::doubt_about(const Line& line, const Places& places, std::string message) {
  if (!places.seats.empty() || options_.event == nullptr) {
    doubt(import_, line.number, std::move(message));
  } else if (of_pools_.empty() || of_pools_.back().line != line.number) {
    of_pools_.push_back({line.number, RowName(line[kSection], ""), 0, std::move(message)});
  }
}

void Rivals::watch_for_counter(const Line& line) {
  const std::optional<uint64_t> number = parse_digits(line[kSeat]);
  counted_.heading = line.headings.at(static_cast<size_t>(kSeat));
  counted_.has_text |= !number;
  counted_.numbers.push_back(number.value_or(0));
  const RowName row(line[kSection], line[kRow]);
  if (!counted_.first_row) counted_.first_row = row;
  if (counted_.line_of_second_row == 0 && counted_.first_row != row)
    counted_.line_of_second_row = line.number;
}

void Rivals::finish(const std::set<std::string>& settled_pools) {
  for (Claim& claim : of_pools_) {
    if (!settled_pools.contains(claim.row.first))
      doubt(import_, claim.line, std::move(claim.message));
  }
  for (auto& [line, row, places, message, is_pool] : claims_) {
    if (is_pool && settled_pools.contains(row.first)) continue;
    if (places != places_[row] && places != places_[{row.first, ""}] &&
        places != with_standing_[row.first] && places != total_)
      doubt(import_, line, std::move(message));
  }
  // Rows nearly always share some numbers, and lines never do.
  std::ranges::sort(counted_.numbers);
  if (counted_.line_of_second_row != 0 && !counted_.has_text &&
      std::ranges::adjacent_find(counted_.numbers) == counted_.numbers.end()) {
    doubt(import_, counted_.line_of_second_row,
          fmt::format("the column {} goes on counting in the next row, so it could number the "
                      "lines; if it has the seats, rename it to \"seat\"",
                      quoted(counted_.heading)));
  }
}

}  // namespace tessera::manifest
