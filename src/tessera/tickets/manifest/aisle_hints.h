// Aisles come from the column "run", or from a line for each side. A file may also hint at them in
// a hundred other ways, as "Aisle after" or a tier "Aisle" do. The import reads none of those, but
// a row of single seats that has such a hint must state its runs.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Of a heading or a cell.
bool mentions_an_aisle(std::string_view text);

// Sees each single seat of one row.
class AisleHints {
 public:
  // `is_settled` says that the event has the seat already, so that its run cannot change.
  void add(const Line& line, bool is_settled);
  // If the row hints at an aisle and does not state its runs, notes a doubt and returns true.
  bool review(Import& import) const;

 private:
  std::optional<Checksum> last_cells_;  // Of the last seat's Line::about_aisles.
  std::string heading_;                 // The last column that was about aisles, in quotes.
  std::string hint_;                    // The first that has hinted at one.
  size_t first_line_without_run_ = 0;
  size_t new_seats_without_run_ = 0;
};

}  // namespace tessera::manifest
