#include "tessera/tickets/manifest/cells.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "tessera/tickets/manifest/currency.h"
#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/remarks.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr size_t kNowhere = std::string_view::npos;

// Drops the marks from "1,250,000". Empty if they do not stand between threes.
std::string ungroup(std::string_view whole) {
  const size_t first = whole.find_first_of("., ");
  if (first == kNowhere) return std::string(whole);
  if (first == 0 || first > 3 || (whole.size() - first) % 4 != 0 || whole[0] == '0') return "";
  std::string digits(whole.substr(0, first));
  for (size_t at = first; at < whole.size(); at += 4) {
    if (whole[at] != whole[first]) return "";
    digits += whole.substr(at + 1, 3);
  }
  return digits;
}

// The first and the last seat as the line gives them. The last may be empty.
Range ends_of(const Line& line) {
  const std::string_view cell = line[Column::kSeatRange];
  if (cell.empty()) {
    return {line[line[Column::kFirstSeat].empty() ? Column::kSeat : Column::kFirstSeat],
            line[Column::kLastSeat]};
  }
  if (const auto range = range_in(cell)) {
    if (line[Column::kLastSeat].empty() || line[Column::kLastSeat] == range->last) return *range;
    throw BadLine(fmt::format("the seats {} do not end at the last seat {}", quoted(cell),
                              quoted(line[Column::kLastSeat])));
  }
  throw BadLine(fmt::format(
      "the seats {} are not a range such as 1-20; write one seat as 7-7, or call the column "
      "\"seat\" if each line is one seat",
      quoted(cell)));
}

struct Span {
  Counter first;
  int64_t last = 0;
};

Span span_between(std::string_view first, std::string_view last) {
  for (const auto counter_in : {number_in, letter_in}) {
    auto from = counter_in(first);
    const auto to = counter_in(last);
    if (!from || !to || !from->like(*to)) continue;
    from->width = std::max(from->width, to->width);
    if (from->label(from->value) == first && from->label(to->value) == last)
      return {*from, to->value};
  }
  throw BadLine(fmt::format("there is no counting from {} to {}; give such seats a line each",
                            quoted(first), quoted(last)));
}

// For a section, row or block such as "Stalls odd", whose run has no step and no sign of the other
// seats.
std::optional<std::string> doubt_about_side(const Line& line, std::string_view first,
                                            std::string_view last) {
  if (!line[Column::kStep].empty() || (!last.empty() && !line[Column::kCount].empty()))
    return std::nullopt;
  for (const std::string_view name :
       {line[Column::kSection], line[Column::kRow], std::string_view(line.part)}) {
    const std::vector<std::string> words = words_of(name);
    const bool odd = has_any(words, "odd odds");
    if (odd == has_any(words, "even evens")) continue;
    const auto is_on_side = [&](std::string_view seat) {
      const std::optional<Counter> number = number_in(seat);
      return number && (number->value % 2 == 1) == odd;
    };
    if (!is_on_side(first) || (!last.empty() && !is_on_side(last))) continue;
    return fmt::format(R"({} could have every other seat; give a "step" of 2, or of 1)",
                       quoted(name.substr(0, name.find_last_not_of('\n') + 1)));
  }
  return std::nullopt;
}

Span span_from(std::string_view first, int64_t distance) {
  const auto number = number_in(first);
  const auto letter = letter_in(first);
  if (number && letter) {
    throw BadLine(fmt::format("{} could count in its number or its letter; give the last seat",
                              quoted(first)));
  }
  if (const auto from = number ? number : letter) {
    const int64_t last = from->value + distance;
    if (last >= 0 && (number || last < 26)) return {*from, last};
  }
  throw BadLine(fmt::format("there are not that many seats to count from {}", quoted(first)));
}

}  // namespace

std::optional<uint64_t> parse_digits(std::string_view digits) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  return value;
}

std::string_view label(std::string_view what, std::string_view cell) {
  if (cell.empty()) throw BadLine(fmt::format("the {} is empty", what));
  if (std::ranges::any_of(cell, [](char c) { return absl::ascii_iscntrl(c); })) {
    throw BadLine(
        fmt::format("the {} {} has a line break or another control character", what, quoted(cell)));
  }
  if (is_spoilt(cell)) {
    throw BadLine(fmt::format("the {} {} is a spreadsheet's error or exponent; type it as text",
                              what, quoted(cell)));
  }
  // A dash is what some venues have for a row.
  if (what != "row" && what != "tier" && std::ranges::all_of(cell, absl::ascii_ispunct)) {
    throw BadLine(fmt::format("the {} {} has no letter or digit", what, quoted(cell)));
  }
  if (cell.size() > api::kMaxLabelBytes) {
    throw BadLine(
        fmt::format("the {} {} is longer than {} bytes", what, quoted(cell), api::kMaxLabelBytes));
  }
  return cell;
}

std::string_view without_more(std::string_view cell) {
  constexpr absl::string_view kMore = " more";
  if (absl::EndsWithIgnoreCase({cell.data(), cell.size()}, kMore)) cell.remove_suffix(kMore.size());
  return cell;
}

bool says_accessible(std::string_view cell) {
  return among("yes y true 1 x ✓ accessible wheelchair companion", folded(cell));
}

uint32_t parse_count(std::string_view what, std::string_view cell, uint32_t most) {
  const auto value = parse_digits(cell);
  if (value && *value >= 1 && *value <= most) return *value;
  throw BadLine(fmt::format("the {} {} is not a whole number from 1 to {}, in plain digits", what,
                            quoted(cell), most));
}

std::string_view sign_of(std::string_view cell) {
  cell = trim(cell);
  constexpr std::string_view kOfAmounts = "0123456789";
  const std::string_view before = cell.substr(0, cell.find_first_of(kOfAmounts));
  const std::string_view after = cell.substr(cell.find_last_of(kOfAmounts) + 1);
  // The mark of "$.50" or "5.€" is the amount's.
  for (const std::string_view sign :
       {trim(before.substr(0, before.find_last_not_of(".,") + 1)),
        trim(after.substr(std::min(after.find_first_not_of(".,"), after.size())))}) {
    if (sign.empty() || has_minor_code(sign)) continue;
    const std::string word = folded(sign);
    const bool is_ambiguous = before.ends_with('.') && absl::ascii_isalpha(sign.back());  // Fr.50
    if (is_currency(word) && word != "¢" && !is_scaled_sign(word) && !is_ambiguous) return sign;
  }
  return {};
}

// A sign stands before or after the amount. One within it, as in "12€50", is left to be refused.
std::string_view without_sign(std::string_view cell) {
  cell = trim(cell);
  const std::string_view sign = sign_of(cell);
  return trim(cell.substr(cell.starts_with(sign) ? sign.size() : 0, cell.size() - sign.size()));
}

api::Money parse_price(std::string_view cell, unsigned decimals) {
  const std::string_view amount = without_sign(cell);
  const std::string spaced = absl::StrReplaceAll(
      {amount.data(), amount.size()}, {{"'", " "}, {"’", " "}, {"\u00A0", " "}, {"\u202F", " "}});
  const std::string_view text = trim(spaced);
  size_t mark = text.find_last_of(".,");
  if (mark != kNowhere && text.find(text[mark]) != mark) mark = kNowhere;  // It groups.
  if (mark != kNowhere && text.find_first_of(".,") == mark && !ungroup(text).empty()) {
    if (decimals != 0 && decimals != 3) {
      throw BadLine(
          fmt::format("the price {} could have thousands or decimals; write it with {} "
                      "decimals",
                      quoted(cell), decimals));
    }
    if (decimals == 0) mark = kNowhere;
  }

  const std::string whole = ungroup(text.substr(0, mark));
  std::string fraction(mark == kNowhere ? "" : text.substr(mark + 1));
  while (fraction.size() > decimals && fraction.back() == '0') fraction.pop_back();
  if (!whole.empty() && fraction.size() <= decimals) {
    fraction.resize(decimals, '0');
    const auto minor = parse_digits(whole + fraction);
    if (minor && *minor <= api::kMaxPrice) return *minor;
  }
  throw BadLine(
      fmt::format("the price {} is not an amount with at most {} decimals, or is too high",
                  quoted(cell), decimals));
}

api::Money parse_minor_price(std::string_view cell) {
  if (without_sign(cell) == cell) return parse_price(cell, 0);
  throw BadLine(fmt::format("the price {} has a currency's sign, but its column is in minor units",
                            quoted(cell)));
}

bool is_one_seat(const Line& line) {
  const std::string_view last = line[Column::kLastSeat];
  const std::string_view count = line[Column::kCount];
  return !line[Column::kSeat].empty() && (last.empty() || last == line[Column::kSeat]) &&
         (count.empty() || parse_count("count", count, api::kMaxSeats) == 1);
}

std::optional<std::string> doubt_about_run(const Line& line) {
  const auto [first, last] = ends_of(line);
  if (auto doubt = doubt_about_side(line, first, last)) return doubt;
  if (is_number(first) && is_number(last) && !line[Column::kSeatRange].empty() &&
      line[Column::kCount].empty() && first.size() > std::max<size_t>(last.size(), 2) &&
      parse_digits(last) > 2 && last > first.substr(first.size() - last.size())) {
    return fmt::format(
        "{} could end at {}{}, or count down; write the last seat in full, or give a count",
        quoted(line[Column::kSeatRange]), first.substr(0, first.size() - last.size()), last);
  }
  if (!last.empty()) return std::nullopt;
  constexpr size_t kLongestAffix = 3;
  const auto number = number_in(first);
  const bool is_plain =
      number ? !has_digit(number->prefix) && number->suffix.size() <= kLongestAffix &&
                   (number->prefix.size() <= kLongestAffix || folded(number->prefix) == "seat ")
             : first.size() == 1;
  if (is_plain) return std::nullopt;
  return fmt::format(
      "{} is not plainly a seat to count from; give the first and the last seat in columns of "
      "their own, or put unnumbered places under \"standing\"",
      quoted(first));
}

std::vector<std::string> expand_run(const Line& line) {
  const auto [first, last] = ends_of(line);
  std::string_view stride = line[Column::kStep];
  const bool falling = stride.starts_with('-');
  stride.remove_prefix(falling ? 1 : 0);
  int64_t step = stride.empty() && !falling ? 1 : parse_count("step", stride, api::kMaxSeats);
  const int64_t count =
      line[Column::kCount].empty() ? 0 : parse_count("count", line[Column::kCount], api::kMaxSeats);
  if (last.empty() && count == 0) throw BadLine("the run has neither a last seat nor a count");
  if (count <= 1 && (last.empty() || last == first)) return {std::string(first)};

  const Span span = last.empty() ? span_from(first, (count - 1) * (falling ? -step : step))
                                 : span_between(first, last);
  const int64_t distance = span.last - span.first.value;
  if (distance < 0 || falling) step = -step;
  const int64_t seats = distance / step + 1;
  if (distance % step != 0 || seats < 1) {
    throw BadLine(
        fmt::format("steps of {} from {} never reach {}", step, quoted(first), quoted(last)));
  }
  if (count != 0 && count != seats) {
    throw BadLine(fmt::format("{} to {} in steps of {} is {} seats, but the count is {}",
                              quoted(first), quoted(last), step, seats, count));
  }
  if (seats > api::kMaxSeats)
    throw BadLine(fmt::format("a run has at most {} seats", api::kMaxSeats));

  std::vector<std::string> labels;
  labels.reserve(seats);
  for (int64_t i = 0; i < seats; ++i)
    labels.push_back(span.first.label(span.first.value + i * step));
  return labels;
}

}  // namespace tessera::manifest
