// Which of a row's seats adjoin. Two do only where the file plainly says so: a missed pair costs
// little, and a false one seats a couple apart. docs/manifests.md has the rules.
#pragma once

#include <span>

#include "tessera/tickets/api/manifest.h"

namespace tessera::manifest {

// Seats that the file lists together: one line's run, or single seats of one tier and `run` cell.
struct Stretch {
  api::Row row;
  bool one_by_one = false;
  std::string run;  // The single seats' cell.
  // Ascending, the single seats that are in another block, side or level than the one before.
  std::vector<size_t> part_starts;
};

// Of a cell in the column "run", where a dash or a no counts as empty.
bool names_a_run(std::string_view cell);

// The runs of a row, whose stretches are in the file's order. For an addition, `present` has the
// event's runs of that row.
std::vector<api::Row> runs_in(std::span<const Stretch> stretches,
                              std::span<const api::Row* const> present);

}  // namespace tessera::manifest
