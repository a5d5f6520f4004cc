// What the form of seats' labels says about them. Labels are stored as they are: this only keeps
// a file from meaning something else than its author did.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace tessera::manifest {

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
  [[nodiscard]] std::string label(int64_t at) const;
};

// The last number in the label, as in "7", "07", "A7" or "7L".
std::optional<Counter> number_in(std::string_view label);
// The label's final letter, as in "C" or "12C".
std::optional<Counter> letter_in(std::string_view label);
// How far it is from one label to the other. Empty if they are not of one form.
std::optional<int64_t> distance(std::string_view from, std::string_view to);

// What a spreadsheet left in place of a label: "#REF!", "NaN" or "1.01E+02". It must not be empty.
bool is_spoilt(std::string_view label);

// What makes a spreadsheet keep a number as text: ="01" or '01.
bool is_escaped(std::string_view label);

// What people write for "as above".
bool is_ditto(std::string_view label);

struct Range {
  std::string_view first;
  std::string_view last;
};
// The ends of "1-20", "A1 to A20" or "A–F".
std::optional<Range> range_in(std::string_view cell);
// Those among a row's seats, or a section's rows, that seem to name several: a range, a list such
// as "1, 2" or "1 & 2", or the date that a spreadsheet made of a range. "1-2" beside "1-3" is no
// range if the two would then list a seat twice. For rows, `seats_of` gives the seats of the label
// at a place in the list.
using SeatsOf = std::function<std::vector<std::string_view>(size_t)>;
std::vector<std::string_view> find_several(std::span<const std::string_view> labels,
                                           const SeatsOf& seats_of = nullptr);

}  // namespace tessera::manifest
