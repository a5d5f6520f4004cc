// Keeps a spreadsheet's sums from going on sale as more places.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Sees each line of a file in turn.
class Totals {
 public:
  // Throws BadLine if its words say that it is a total.
  void begin(const Line& line);
  void add_seats(size_t count, std::optional<api::Money> price);
  // Throws BadLine if its numbers say so.
  void add_standing(const Line& line, uint32_t count, std::optional<api::Money> price);
  // Notes a last line that only its being the last gives away.
  void finish(Import& import) const;

 private:
  struct Sum {
    size_t lines = 0;
    uint64_t places = 0;
  };

  Sum all_;
  Sum standing_;
  api::Money prices_ = 0;
  std::optional<size_t> suspect_;
  std::string plain_section_;  // The last one that has no word for a total.
};

}  // namespace tessera::manifest
