// Finds numbers that their own commas have split into two cells, as "12,000" or "49,50 €".
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Sees each line under one header of a file with commas.
class Splits {
 public:
  Splits() = default;
  Splits(std::span<const std::string> headings, const Columns& columns,
         const ImportOptions& options);

  // Throws BadLine if the line alone gives one away.
  void check(size_t line, std::span<const std::string> cells);
  // Notes those in a column whose neighbour other lines leave out.
  void finish(Import& import) const;

 private:
  enum class Holds : uint8_t { kAmounts, kText, kAnything };
  struct Watched {
    size_t at = 0;
    bool is_price = false;
    Holds next = Holds::kAnything;
    bool ends_a_line = false;
    // It holds sizes, and the import was given a price, so the prices beside them may be missing.
    bool may_end_lines = false;
    std::vector<Problem> doubts;
  };

  std::vector<Watched> watched_;
  size_t width_ = 0;
};

}  // namespace tessera::manifest
