#include "tessera/tickets/manifest/readings.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "tessera/tickets/manifest/cells.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {

void PriceMarks::check(std::string_view cell, api::Money price, size_t line) {
  const std::string_view amount = cell.substr(0, cell.find_last_of("0123456789"));
  const size_t mark = amount.find_last_of(".,");
  if (price == 0 || mark == std::string_view::npos || mark < cell.find_first_of("0123456789"))
    return;
  // Zeros that were decimals are not in the price.
  const std::string_view digits = cell.substr(cell.find_first_of("123456789"));
  const bool groups =
      std::ranges::count_if(digits, absl::ascii_isdigit) == std::ssize(std::to_string(price));
  auto& lines = lines_.at(cell[mark] == '.' ? 0 : 1);
  if (const size_t other = lines.at(groups ? 0 : 1); other != 0) {
    throw BadLine(fmt::format(
        "the price {} and the one on line {} have the same mark for thousands and for decimals; "
        "write them without it",
        quoted(cell), other));
  }
  lines.at(groups ? 1 : 0) = line;
}

void MinorPrices::check(std::string_view cell, size_t line) {
  if (cell == "0") return;
  if (first_line_ == 0) first_line_ = line;
  all_have_decimals_ &= cell.ends_with(".00") || cell.ends_with(",00");
}

void MinorPrices::finish(Import& import) const {
  if (first_line_ == 0 || !all_have_decimals_) return;
  doubt(import, first_line_,
        "the prices have two decimals, but their column is in minor units; write 4950 for 49.50, "
        "or call the column \"price\"");
}

void ChannelCodes::check(std::string_view cell, bool is_general, size_t line) {
  if (cell.empty() || cell.size() > 2 || !std::ranges::all_of(cell, absl::ascii_isalpha)) return;
  if (cell == "Y" || cell == "y") return;
  auto& lines = lines_.at(cell.size() - 1);
  if (const size_t other = lines.at(is_general ? 0 : 1); other != 0) {
    throw BadLine(fmt::format(
        "beside the code on line {}, {} could be a channel or the general sale; give the channel a "
        "longer name, or leave the cell empty",
        is_general ? other : line, cell.size() == 1 ? "\"N\"" : "\"NO\""));
  }
  lines.at(is_general ? 1 : 0) = line;
}

void LineCounter::check(const Line& line) {
  const std::optional<uint64_t> number = parse_digits(line[Column::kSeat]);
  heading_ = line.headings.at(static_cast<size_t>(Column::kSeat));
  has_text_ |= !number;
  if (numbers_.size() < api::kMaxSeats) numbers_.push_back(number.value_or(0));
  const std::string row = fmt::format("{}\n{}", line[Column::kSection], line[Column::kRow]);
  if (first_row_.empty()) first_row_ = row;
  if (line_of_second_row_ == 0 && first_row_ != row) line_of_second_row_ = line.number;
}

void LineCounter::finish(Import& import) {
  std::ranges::sort(numbers_);
  if (line_of_second_row_ == 0 || has_text_ ||
      std::ranges::adjacent_find(numbers_) != numbers_.end())
    return;
  doubt(import, line_of_second_row_,
        fmt::format("the column {} goes on counting in the next row, so it could number the lines; "
                    "if it has the seats, rename it to \"seat\"",
                    quoted(heading_)));
}

}  // namespace tessera::manifest
