// What a header's headings mean.
#pragma once

#include <span>

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

enum class Column : uint8_t {
  kSection,
  kRow,
  kSeat,
  kSeatRange,
  kFirstSeat,
  kLastSeat,
  kCount,
  kStep,
  kRun,
  kTier,
  kPrice,
  kMinorPrice,
  kCurrency,
  kChannel,
  kAccessible,
  kStanding,
};
constexpr size_t kColumnCount = static_cast<size_t>(Column::kStanding) + 1;

inline bool is_price(std::optional<Column> column) {
  return column == Column::kPrice || column == Column::kMinorPrice;
}

// What a mark in a column about aisles says of its seat.
enum class AisleKind : uint8_t {
  kAfter,   // "Aisle after"
  kBefore,  // "Aisle before"
  kBeside,  // "Aisle seat": there is one on some side of it.
  kHand,    // "Aisle left". No file says whose left that is.
  kPlaced,  // "After aisle", "Aisle break": some other way to say where one is.
  kOther,
};

struct AisleHeading {
  AisleKind kind = AisleKind::kBeside;
  bool names = false;      // "Aisle", "Entry aisle"
  bool describes = false;  // "Aisle width"
  bool says_has = false;   // A run that "has an aisle" may have it anywhere.
  bool is_read = false;    // As the tier's is. It cannot be deleted, so a doubt parts the seats.
};

// A column that is not read, though it could say what another does.
struct RivalColumn {
  size_t at = 0;
  Column column{};
  bool vague = false;  // It may have nothing to do with seats.
  AisleHeading aisle;  // For Column::kRun.
};

struct Columns {
  std::vector<std::optional<Column>> meanings;  // One for each heading.
  // What keeps the headings from being a header at all: "section", "row" or "seat".
  std::vector<std::string_view> missing;
  std::vector<Problem> problems;  // Headings that would be misread. They have no line yet.
  std::vector<RivalColumn> rivals;
  std::vector<size_t> parts;   // Those that divide a section, as "Block" or "Level" may.
  bool seat_is_vague = false;  // As "No.", which may count the lines.
  std::vector<std::string> price_remarks;  // Their words, which may name a currency.
};

// What the cell could mean as a heading, whatever stands beside it.
std::optional<Column> column_named(std::string_view cell);

// Whether the heading is of seats that are left out, as "Except" is.
bool names_exceptions(std::string_view heading);

// Whether a no under the heading, as under "For sale", says that the line has no places.
bool names_presence(std::string_view heading);

// Whether the cell, as "Killed", says that under any heading.
bool says_left_out(std::string_view cell);

// As words_of, but "IsOddOnly" has three.
std::vector<std::string> words_in_heading(std::string_view heading);

// Whether the cell, as "Odd" or "Even side", says so of a run under any heading.
bool says_every_other(std::string_view cell);

// Whether the heading, as "Odd only" or "Consecutive", may have a yes or a no under it.
bool names_a_way_to_count(const std::vector<std::string>& words);

// Takes any line's cells. `decimals` are those that the import was given.
Columns read_headings(std::span<const std::string> headings, std::optional<unsigned> decimals);

}  // namespace tessera::manifest
