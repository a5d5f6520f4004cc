#include "tessera/tickets/manifest/aisle_hints.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include "tessera/base/checksum.h"
#include "tessera/tickets/manifest/adjacency.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {

bool mentions_an_aisle(std::string_view text) {
  constexpr std::array<absl::string_view, 3> kWords{"aisle", "gangway", "walkway"};
  // Most cells end here, and a file may have millions.
  if (text.size() < kWords[0].size()) return false;
  const std::string lower = absl::AsciiStrToLower({text.data(), text.size()});
  return std::ranges::any_of(
      kWords, [&](absl::string_view word) { return absl::StrContains(lower, word); });
}

void AisleHints::add(const Line& line, bool is_settled) {
  if (!is_settled && !names_a_run(line[Column::kRun]) && new_seats_without_run_++ == 0)
    first_line_without_run_ = line.number;
  if (!hint_.empty()) return;
  for (const Column column : {Column::kTier, Column::kChannel}) {
    if (mentions_an_aisle(line[column]))
      hint_ = quoted(line.headings.at(static_cast<size_t>(column)));
  }
  // What all the row's seats share, as "Entry aisle" = "3", marks no place in it.
  std::string cells;
  for (const Line::Cell& cell : line.about_aisles)
    cells += fmt::format("{}\n{}\n", cell.heading, cell.text);
  const Checksum sum = checksum_of(bytes_of(cells));
  if (!line.about_aisles.empty()) heading_ = quoted(line.about_aisles.front().heading);
  if (last_cells_.value_or(sum) != sum) hint_ = heading_;
  last_cells_ = sum;
}

bool AisleHints::review(Import& import) const {
  if (hint_.empty() || new_seats_without_run_ < 2) return false;
  doubt(import, first_line_without_run_,
        fmt::format("the column {} hints at an aisle in this row; fill in a column \"run\" whose "
                    "value changes at each aisle, and is the same for the whole row if it has none",
                    hint_));
  return true;
}

}  // namespace tessera::manifest
