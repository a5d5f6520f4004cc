#include "tessera/tickets/manifest/labels.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kNotFound = std::string_view::npos;

constexpr auto kRangeMarks = std::to_array<std::string_view>(
    {"-",  "\u2010", "\u2011", "–", "—", "−",    "~",      "\u2012",    "\u2015", "〜", "～",
     "－", "...",    "..",     "…", ":", " to ", " thru ", " through ", " bis ",  " à "});
constexpr auto kListMarks =
    std::to_array<std::string_view>({",", "、", "，", ";", "/", "&", "+", " and ", " "});
constexpr std::string_view kMonths =
    "jan feb mar apr may jun jul aug sep sept oct nov dec january february march april june july "
    "august september october november december";
// As spreadsheets shorten them in other languages. Some are also words, as in "Set 1".
constexpr std::string_view kOtherMonths =
    "jän mär mrz mai okt dez janv févr mars avr juin juil août déc ene abr ago dic gen mag giu lug "
    "set ott fev out mrt mei maj des sty lut kwi cze lip sie wrz paź lis gru янв фев мар апр май "
    "июн "
    "июл авг сен окт ноя дек";

// The text on both sides of the first of the marks that the cell has.
std::optional<Range> split_at(std::string_view cell, std::span<const std::string_view> marks) {
  const std::string lower = absl::AsciiStrToLower({cell.data(), cell.size()});
  for (const std::string_view mark : marks) {
    const size_t at = lower.find(mark);
    if (at == kNotFound) continue;
    const Range sides{trim(cell.substr(0, at)), trim(cell.substr(at + mark.size()))};
    if (!sides.first.empty() && !sides.last.empty()) return sides;
  }
  return std::nullopt;
}

// Whether the two could be labels of one row, as "1" and "20", "A1" and "20", or "A" and "F".
bool are_peers(const Range& sides) {
  const auto is_letters = [](std::string_view text) {
    return (text.size() <= 2 && std::ranges::all_of(text, absl::ascii_isalpha)) ||
           (text.size() == 2 && !absl::ascii_isascii(text[0]));
  };
  // A word may come first, as in "Rows A-F".
  const std::string_view word = sides.first.substr(0, sides.first.rfind(' ') + 1);
  if (is_letters(sides.first.substr(word.size())) &&
      is_letters(sides.last.substr(sides.last.starts_with(word) ? word.size() : 0))) {
    return true;
  }
  // A longer list, as "A, B, C".
  if (const auto rest = split_at(sides.last, kListMarks);
      rest && is_letters(sides.first) && is_letters(rest->first) && are_peers(*rest)) {
    return true;
  }
  const auto number = number_in(sides.first);
  return number && number->suffix.size() <= 1 &&
         (absl::ascii_isdigit(sides.last[0]) || distance(sides.first, sides.last));
}

// Both are empty for a label without a mark.
Range sides_of(std::string_view label) {
  if (std::ranges::all_of(label, absl::ascii_isalnum)) return {};
  return range_in(label).value_or(split_at(label, kListMarks).value_or(Range{}));
}

// Steps of 1 and 2 from each seat to the next, and 0 where the labels don't tell.
using Steps = std::span<const int64_t>;

std::vector<int64_t> steps_of(std::span<const std::string> labels) {
  std::vector<int64_t> steps;
  for (size_t i = 1; i < labels.size(); ++i) {
    steps.push_back(distance(labels[i - 1], labels[i]).value_or(0));
  }
  return steps;
}

bool has_step(Steps steps, int64_t size) {
  return std::ranges::any_of(steps, [&](int64_t step) { return std::abs(step) == size; });
}

// An odd or an even side, or both where they meet, as in 5 3 1 2 4. In 1 2 4, seat 3 is missing.
bool counts_in_twos(Steps steps, bool row_has_ones) {
  const auto ones = std::ranges::count(steps, 1) + std::ranges::count(steps, -1);
  if (ones == 0) return steps.size() > 1 || !row_has_ones;
  return ones == 1 && std::ranges::min(steps) < 0 && std::ranges::max(steps) > 0;
}

// "MAR-1" for "MAR1".
std::string with_parts_apart(std::string_view label) {
  std::string parted;
  for (const char letter : label) {
    if (!parted.empty() && absl::ascii_isalnum(parted.back()) && absl::ascii_isalnum(letter) &&
        absl::ascii_isdigit(parted.back()) != absl::ascii_isdigit(letter)) {
      parted += '-';
    }
    parted += letter;
  }
  return parted;
}

// As "13:00" is of "1 P".
bool is_hour_of(std::string_view label, std::string_view time) {
  unsigned typed = 0;
  unsigned made = 0;
  const char* after = std::from_chars(time.begin(), time.end(), made).ptr;
  std::from_chars(label.begin(), label.end(), typed);
  return label.find(' ') != kNotFound && after != time.begin() &&
         std::string_view(after, time.end()).starts_with(":00") && typed % 12 == made % 12;
}

}  // namespace

std::string Counter::label(int64_t at) const {
  if (alphabet != 0) return fmt::format("{}{}", prefix, static_cast<char>(alphabet + at));
  return fmt::format("{}{:0{}}{}", prefix, at, std::max<size_t>(width, 1), suffix);
}

std::optional<Counter> number_in(std::string_view label) {
  const size_t last = label.find_last_of(kDigits);
  if (last == kNotFound) return std::nullopt;
  const size_t first = label.find_last_not_of(kDigits, last) + 1;
  const std::string_view digits = label.substr(first, last + 1 - first);
  uint32_t value = 0;
  if (std::from_chars(digits.begin(), digits.end(), value).ec != std::errc()) return std::nullopt;
  return Counter{label.substr(0, first), label.substr(last + 1), value,
                 digits[0] == '0' ? digits.size() : 0};
}

std::optional<Counter> letter_in(std::string_view label) {
  if (!absl::ascii_isalpha(label.back())) return std::nullopt;
  const char alphabet = absl::ascii_isupper(label.back()) ? 'A' : 'a';
  return Counter{label.substr(0, label.size() - 1), "", label.back() - alphabet, 0, alphabet};
}

std::optional<int64_t> distance(std::string_view from, std::string_view to) {
  for (const auto counter_in : {number_in, letter_in}) {
    const auto one = counter_in(from);
    const auto other = counter_in(to);
    if (one && other && one->like(*other)) return other->value - one->value;
  }
  return std::nullopt;
}

bool is_date(std::string_view label) {
  if (std::ranges::all_of(label, absl::ascii_isalnum) || !has_digit(label)) return false;
  if (label.find("月") != kNotFound && label.ends_with("日")) return true;
  if (label.find("월") != kNotFound && label.ends_with("일")) return true;
  const std::vector<std::string> words = words_of(label);
  const bool has_mark = label.find_first_of("-./") != kNotFound;
  const auto is_month = [&](const std::string& word) {
    return among(kMonths, word) || (has_mark && among(kOtherMonths, word));
  };
  const size_t numbers = std::ranges::count_if(words, is_number);
  if (numbers + 1 == words.size() && std::ranges::any_of(words, is_month)) return true;
  if (words.size() < 3 || !std::all_of(words.begin(), words.begin() + 2, is_number)) return false;
  if (words[1].size() > 2) return false;
  return is_year(words[0]) || (words[0].size() <= 2 && is_year(words[2])) ||
         (std::ranges::count(label, '/') == 2 && words[0].size() <= 2 && words[2].size() == 2) ||
         (label.size() == 8 && numbers == 3 && label[2] == '.' && label[5] == '.');
}

bool could_be_dated(std::string_view label) {
  const std::string parted = with_parts_apart(label);
  const std::vector<std::string> words = words_of(parted);
  return is_date(label) || is_date(parted) ||
         (words.size() >= 2 && std::ranges::all_of(words, is_number));
}

bool could_become(std::string_view label, std::string_view date) {
  if (!could_be_dated(label)) return false;
  const std::vector<std::string> words = words_of(with_parts_apart(label));
  // The day stays, but a year has two digits or four.
  const auto day_in = [](const std::string& word) {
    const auto number = word.size() <= 2 ? number_in(word) : std::nullopt;
    return number ? number->value : -1;
  };
  const std::vector<std::string> made = words_of(date);
  return std::ranges::any_of(words, [&](const std::string& word) {
    return day_in(word) >= 0 && std::ranges::count(made, day_in(word), day_in) > 0;
  });
}

std::vector<std::string_view> numbers_in(std::string_view label) {
  std::vector<std::string_view> numbers;
  for (size_t at = 0; (at = label.find_first_of(kDigits, at)) != kNotFound;) {
    std::string_view digits = label.substr(at, label.find_first_not_of(kDigits, at) - at);
    at += digits.size();
    if (is_year(digits)) digits.remove_prefix(2);
    numbers.push_back(digits.substr(std::min(digits.find_first_not_of('0'), digits.size())));
  }
  return numbers;
}

bool may_name_a_month(std::string_view label) {
  if (!has_digit(label) || is_number(label)) return false;
  // After a day of two digits, a month may be in Roman numerals, or have dots or its number in it.
  if (label.size() > 3 && is_number(label.substr(0, 2)) && among("- . /", label.substr(2, 1))) {
    const std::string_view month = label.substr(3);
    if (among("I II IV V VI IX X XI", month)) return true;
    if (month.size() >= 3 && !has_digit(month.substr(0, 3))) return true;
  }
  const std::vector<std::string> words = words_of(label);
  if (words.size() != 2) return false;
  const bool day_first = is_number(words[0]);
  const std::string& month = words[day_first ? 1 : 0];
  const std::string& number = words[day_first ? 0 : 1];
  return is_number(number) && (number.size() == 2 || (day_first && number.size() == 1)) &&
         !has_digit(month) && month.size() >= 3 &&
         (label.find_first_of("-./") != kNotFound || among(kOtherMonths, month));
}

bool is_two_numbers(std::string_view label) {
  const size_t mark = label.find_first_not_of(kDigits);
  if (mark == 0 || mark == kNotFound) return false;
  const std::string_view rest = label.substr(mark + 1);
  if (label[mark] == ' ') return among("A P a p", rest);
  return among("- . / :", label.substr(mark, 1)) && is_number(rest);
}

bool two_numbers_could_become(std::string_view label, std::string_view date) {
  if (!is_two_numbers(label)) return false;
  if (is_hour_of(label, date)) return true;
  if (is_two_numbers(date)) return false;
  std::vector<std::string_view> typed = numbers_in(label);
  const std::vector<std::string_view> made = numbers_in(date);
  if (label.find_first_of(": ") != kNotFound) {
    if (date.find(':') == kNotFound || made.size() <= typed.size()) return false;
    typed.resize(made.size());  // With zeros for the minutes or the seconds.
    return typed == made;
  }
  const auto stays = [&](std::string_view number) { return std::ranges::count(made, number) > 0; };
  if (may_name_a_month(date)) return std::ranges::any_of(typed, stays);
  const bool all_padded =
      date.size() == 8 && made.size() == 3 && date[2] == date[5] && date[2] == '-';
  return (all_padded || is_date(date)) && std::ranges::all_of(typed, stays);
}

bool is_spoilt(std::string_view label) {
  // In every language the other errors begin with # and end with ! or ?.
  constexpr std::string_view kErrors =
      "#N/A #NV #N/D #N/B #N/V #I/T #YOK #HIÁNYZIK #NENÍ_K_DISPOZICI #Н/Д #Δ/Υ #GETTING_DATA NaN "
      "nan";
  const bool is_error = label[0] == '#' && (label.ends_with('!') || label.ends_with('?'));
  return is_error || label.starts_with("###") || label.starts_with("Err:") ||
         ((label[0] == '#' || label.size() == 3) && among(kErrors, label)) ||
         (absl::ascii_isdigit(label[0]) && label.find("E+") != kNotFound &&
          label.find_first_not_of("0123456789.,E+") == kNotFound);
}

std::optional<Range> range_in(std::string_view cell) { return split_at(cell, kRangeMarks); }

std::vector<std::string_view> find_several(std::span<const std::string_view> labels,
                                           const SeatsOf& seats_of) {
  const auto seats_at = [&](size_t at) {
    return seats_of ? seats_of(at) : std::vector<std::string_view>(1);
  };
  // How often each seat would be listed in each end of a range.
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, size_t> firsts;
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, size_t> lasts;
  std::vector<std::pair<size_t, Range>> suspects;
  std::vector<std::string_view> found;
  for (size_t at = 0; at < labels.size(); ++at) {
    if (is_date(labels[at])) {
      found.push_back(labels[at]);
      continue;
    }
    const Range sides = sides_of(labels[at]);
    if (sides.first.empty()) continue;
    for (const std::string_view seat : seats_at(at)) {
      ++firsts[{sides.first, seat}];
      ++lasts[{sides.last, seat}];
    }
    if (sides.first != sides.last && are_peers(sides)) suspects.emplace_back(at, sides);
  }
  for (const std::pair<size_t, Range>& suspect : suspects) {
    const auto is_listed_twice = [&](std::string_view seat) {
      return firsts[{suspect.second.first, seat}] > 1 || lasts[{suspect.second.last, seat}] > 1;
    };
    if (std::ranges::none_of(seats_at(suspect.first), is_listed_twice))
      found.push_back(labels[suspect.first]);
  }
  return found;
}

bool counts_in_ones(std::span<const std::string> labels) { return has_step(steps_of(labels), 1); }

std::vector<size_t> find_gaps(std::span<const std::string> labels, bool row_has_ones) {
  const std::vector<int64_t> steps = steps_of(labels);
  std::vector<size_t> gaps;
  // Each stretch between two jumps has a numbering of its own, as in 1 3 5 101 102 103.
  for (size_t start = 0, end = 0; start < steps.size(); start = end + 1) {
    for (end = start; end < steps.size() && std::abs(steps[end]) <= 2;) ++end;
    const bool in_twos = counts_in_twos(Steps(steps).subspan(start, end - start), row_has_ones);
    for (size_t i = start; i < end && !in_twos; ++i) {
      if (std::abs(steps[i]) == 2) gaps.push_back(i + 1);
    }
    if (end < steps.size()) gaps.push_back(end + 1);
  }
  return gaps;
}

}  // namespace tessera::manifest
