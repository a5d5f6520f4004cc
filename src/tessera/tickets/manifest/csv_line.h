#pragma once

#include <span>
#include <string>

namespace tessera::manifest {

// One line of CSV with every cell quoted. A cell that a spreadsheet would run as a formula gets an
// apostrophe in front.
std::string csv_line(std::span<const std::string> cells);

}  // namespace tessera::manifest
