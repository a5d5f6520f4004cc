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
  const std::string_view first = sides.first.substr(word.size());
  std::string_view last = sides.last.substr(sides.last.starts_with(word) ? word.size() : 0);
  last = trim(last.substr(0, last.find('(')));  // As in "A-K (no I)".
  // After Z come AA, BB and so on, or AA, AB and so on. "M-WC" is one row.
  const auto repeats = [](std::string_view text) {
    return !text.empty() && absl::ascii_isalpha(text[0]) &&
           text.find_first_not_of(text[0]) == kNotFound;
  };
  if (repeats(first) && repeats(last)) return true;
  if (is_letters(first) && is_letters(last) && !last.empty() &&
      (first.size() == last.size() || !absl::ascii_isascii(last[0]) ||
       absl::ascii_toupper(last[0]) == 'A')) {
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

// Such as "1-Jul", "01. Okt", "2031-01-10", "1/7/31" or "1月7日", which a spreadsheet makes of a
// range.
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

bool is_ditto(std::string_view label) {
  return among(R"(" '' ,, “ ” „ ″ 〃 -"- ditto Ditto DITTO do. dito)", label);
}

bool is_escaped(std::string_view label) {
  return (label.starts_with("=\"") && label.ends_with('"')) ||
         (label.starts_with('\'') && is_number(label.substr(1)));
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

}  // namespace tessera::manifest
