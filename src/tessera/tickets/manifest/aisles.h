// Columns such as "Aisle after" or "Aisle seat", which are rivals of `run`.
#pragma once

#include <map>

#include "tessera/tickets/manifest/adjacency.h"
#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

bool names_an_aisle(std::string_view heading);

// Whether the aisle that the cell states, if any, is at an end of the line's seats.
bool is_beside(const Line::Rival& aisle, std::span<const std::string> seats);

// Sees each single seat of one row in turn. Only the whole row shows what a cell means: "N" may be
// a no, or the aisle to the north.
class Aisles {
 public:
  // The seat will be the next of the last stretch.
  void add(const Line& line, std::span<const Stretch> stretches);
  // Parts the seats at each aisle, or notes a doubt if a column's cells show no plain pattern.
  void finish(std::span<Stretch> stretches, Import& import) const;

 private:
  // Seats in a row with equal cells.
  struct Streak {
    Checksum cell;
    bool is_marked = false;
    uint32_t first = 0;  // In `seats_`.
    uint32_t count = 0;
  };
  struct Marks {
    size_t line = 0;
    std::vector<Streak> streaks;
  };

  // Each gives the seats that follow an aisle, if the cells have its pattern.
  static std::optional<std::vector<uint32_t>> read_as_names(std::span<const Streak> streaks);
  static std::optional<std::vector<uint32_t>> read_as_flags(std::span<const Streak> streaks);

  std::vector<std::pair<uint32_t, uint32_t>> seats_;  // Each one's stretch, and its place in that.
  std::vector<uint32_t> after_aisles_;                // By the columns that say on which side.
  std::map<std::string, Marks, std::less<>> marks_;   // The other columns, by their headings.
};

}  // namespace tessera::manifest
