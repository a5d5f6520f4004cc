// Finds the table in a CSV file: its delimiter, its header and its lines.
#pragma once

#include <array>
#include <functional>
#include <stdexcept>

#include "tessera/tickets/manifest/columns.h"

namespace tessera::manifest {

// A line below the header. Cells are trimmed, and those of absent columns are empty.
struct Line {
  struct Cell {
    std::string_view heading;
    std::string_view text;
  };

  size_t number = 0;
  std::array<std::string_view, kColumnCount> cells;
  std::array<std::string_view, kColumnCount> headings;
  // Those that are not read, and that mention an aisle or stand under a heading that does.
  std::vector<Cell> about_aisles;
  std::string part;  // The cells of Columns::parts, joined.
  bool seat_is_vague = false;
  std::string_view operator[](Column column) const { return cells.at(static_cast<size_t>(column)); }
};

// What a line was read as.
struct Places {
  std::span<const std::string> seats;
  uint32_t standing = 0;
  std::optional<api::Money> price;  // The line's own.
  uint16_t tier = 0;
  std::string_view channel;

  [[nodiscard]] uint64_t count() const { return seats.size() + standing; }
};

// What is wrong with the line at hand.
struct BadLine : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Notes a Problem that is a doubt, unless there are too many already.
void doubt(Import& import, size_t line, std::string message);

// Lists a column as ignored, once. Throws BadLine if there are too many.
void ignore(const std::string& column, Import& import);

// Calls `on_line` for each line that is not empty, and notes each BadLine that it throws. Every
// other cell with something in it is listed as ignored, or is a problem.
void read_table(std::string_view bytes, const ImportOptions& options,
                const std::function<void(const Line&)>& on_line, Import& import);

}  // namespace tessera::manifest
