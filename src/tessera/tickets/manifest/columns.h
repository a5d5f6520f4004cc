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

struct Columns {
  std::vector<std::optional<Column>> meanings;  // One for each heading.
  // What keeps the headings from being a header at all: "section", "row" or "seat".
  std::vector<std::string_view> missing;
  std::vector<Problem> problems;  // Headings that would be misread. They have no line yet.
  std::vector<size_t> parts;      // Those that divide a section, as "Block" or "Level" may.
  bool seat_is_vague = false;     // As "No.", which may count the lines.
  std::vector<std::string> price_remarks;  // Their words, which may name a currency.
};

// What the cell could mean as a heading, whatever stands beside it.
std::optional<Column> column_named(std::string_view cell);

// Takes any line's cells. `decimals` are those that the import was given.
Columns read_headings(std::span<const std::string> headings, std::optional<unsigned> decimals);

}  // namespace tessera::manifest
