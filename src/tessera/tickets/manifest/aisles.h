// Holds the columns about aisles against a row's runs. They part two single seats only where they
// plainly say so. Any other mark that could mean an aisle between two neighbours is a doubt.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

class Aisles {
 public:
  // One copy for all rows. It must outlive them.
  using Headings = std::set<std::string, std::less<>>;

  // The row's next seat. `is_settled` says that the event has it already.
  void add(const Line& line, bool is_single, bool is_settled, Headings& headings);

  // Returns the row's runs, parted at the aisles. `present` has the event's runs of that row.
  std::vector<api::Row> part(std::vector<api::Row> runs, std::span<const api::Row* const> present,
                             Import& import) const;

 private:
  class Review;

  struct Listed {
    Checksum block;  // Of its `run` cell and those that name a part of the venue.
    uint32_t line = 0;
    bool is_single = false;
    bool is_settled = false;
  };
  struct Cells {
    std::string_view heading;
    AisleHeading meaning;
    std::vector<std::string> by_seat;  // Up to the last seat that has the column.
  };

  std::vector<Listed> seats_;
  std::vector<Cells> columns_;
};

}  // namespace tessera::manifest
