// Cells whose usual reading another line of the file puts in doubt. A check may throw BadLine.
#pragma once

#include <array>
#include <string>

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// In prices without decimals, "950.000" has thousands, but not beside "4950.000".
class PriceMarks {
 public:
  void check(std::string_view cell, api::Money price, size_t line);

 private:
  // The last line with each of "." and ",", before decimals and before thousands.
  std::array<std::array<size_t, 2>, 2> lines_{};
};

// "4950.00" may be in cents, but a column in which every price looks so is more likely in euros.
class MinorPrices {
 public:
  void check(std::string_view cell, size_t line);
  void finish(Import& import) const;

 private:
  size_t first_line_ = 0;
  bool all_have_decimals_ = true;
};

// The channel "N" is none, but not beside the channel "M". Nor is "NO" beside "SE".
class ChannelCodes {
 public:
  void check(std::string_view cell, bool is_general, size_t line);

 private:
  // By length, the last line with a code, and with a "no".
  std::array<std::array<size_t, 2>, 2> lines_{};
};

// Seats under a vague heading such as "No.". Rows nearly always share some numbers, and a column
// that counts the file's lines never repeats one.
class LineCounter {
 public:
  void check(const Line& line);
  void finish(Import& import);

 private:
  std::string heading_;
  std::vector<uint64_t> numbers_;
  std::string first_row_;  // With its section.
  size_t line_of_second_row_ = 0;
  bool has_text_ = false;
};

}  // namespace tessera::manifest
