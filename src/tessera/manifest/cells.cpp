#include "tessera/manifest/cells.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace tessera::manifest {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kNowhere = std::string_view::npos;

std::optional<uint64_t> parse_digits(std::string_view digits) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end()) return std::nullopt;
  return value;
}

// Drops the marks from "1,250,000". Empty if they do not stand between threes.
std::string ungroup(std::string_view whole) {
  const size_t first = whole.find_first_of(".,");
  if (first == kNowhere) return std::string(whole);
  if (first == 0 || first > 3 || (whole.size() - first) % 4 != 0 || whole[0] == '0') return "";
  std::string digits(whole.substr(0, first));
  for (size_t at = first; at < whole.size(); at += 4) {
    if (whole[at] != whole[first]) return "";
    digits += whole.substr(at + 1, 3);
  }
  return digits;
}

// The part of a label that a run counts in, with the text around it.
struct Counter {
  std::string_view prefix;
  std::string_view suffix;
  int64_t value = 0;
  size_t width = 0;   // Of a number with leading zeros.
  char alphabet = 0;  // 'A' or 'a' when it counts in letters.

  [[nodiscard]] bool like(const Counter& other) const {
    return prefix == other.prefix && suffix == other.suffix && alphabet == other.alphabet;
  }
  [[nodiscard]] std::string label(int64_t at) const {
    if (alphabet != 0) return fmt::format("{}{}", prefix, static_cast<char>(alphabet + at));
    return fmt::format("{}{:0{}}{}", prefix, at, std::max<size_t>(width, 1), suffix);
  }
};

// The last number in the label, as in "7", "07", "A7" or "7L".
std::optional<Counter> number_in(std::string_view label) {
  const size_t last = label.find_last_of(kDigits);
  if (last == kNowhere) return std::nullopt;
  const size_t first = label.find_last_not_of(kDigits, last) + 1;
  const std::string_view digits = label.substr(first, last + 1 - first);
  const auto value = parse_digits(digits);
  if (!value || *value > UINT32_MAX) return std::nullopt;
  return Counter{label.substr(0, first), label.substr(last + 1), static_cast<int64_t>(*value),
                 digits[0] == '0' ? digits.size() : 0};
}

// The label's final letter, as in "C" or "12C".
std::optional<Counter> letter_in(std::string_view label) {
  if (!absl::ascii_isalpha(label.back())) return std::nullopt;
  const char alphabet = absl::ascii_isupper(label.back()) ? 'A' : 'a';
  return Counter{label.substr(0, label.size() - 1), "", label.back() - alphabet, 0, alphabet};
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

uint32_t parse_count(std::string_view what, std::string_view cell, uint32_t most) {
  // Spreadsheets write 12 as 12.0 or 12,00. Three digits after a mark can only be thousands.
  std::string_view whole = cell;
  const size_t mark = cell.find_last_not_of('0');
  if (mark != kNowhere && (cell[mark] == '.' || cell[mark] == ',') && cell.size() - mark <= 3) {
    whole = cell.substr(0, mark);
  }
  const auto value = parse_digits(whole);
  if (value && *value >= 1 && *value <= most) return *value;
  throw BadLine(fmt::format("the {} {} is not a whole number from 1 to {}, in plain digits", what,
                            quoted(cell), most));
}

api::Money parse_price(std::string_view cell, unsigned decimals) {
  const std::string bare = absl::StrReplaceAll({cell.data(), cell.size()}, {{"$", ""},
                                                                            {"€", ""},
                                                                            {"£", ""},
                                                                            {"¥", ""},
                                                                            {" ", ""},
                                                                            {"'", ""},
                                                                            {"\u00A0", ""},
                                                                            {"\u202F", ""}});
  const std::string_view text = bare;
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

std::vector<std::string> expand_run(const Line& line) {
  const std::string_view first =
      line[line[Column::kFirstSeat].empty() ? Column::kSeat : Column::kFirstSeat];
  const std::string_view last = line[Column::kLastSeat];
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
