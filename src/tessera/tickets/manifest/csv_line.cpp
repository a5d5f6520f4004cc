#include "tessera/tickets/manifest/csv_line.h"

#include <csv.h>

namespace tessera::manifest {
namespace {

// Some spreadsheets skip white space before they look for a formula.
bool could_be_formula(std::string_view cell) { return cell.find_first_of("=+-@ \t\r\n\v\f") == 0; }

}  // namespace

std::string csv_line(std::span<const std::string> cells) {
  std::string line;
  for (const std::string& cell : cells) {
    if (!line.empty()) line += ',';
    const std::string safe = could_be_formula(cell) ? "'" + cell : cell;
    const size_t start = line.size();
    line.resize(start + csv_write(nullptr, 0, safe.data(), safe.size()));
    csv_write(&line[start], line.size() - start, safe.data(), safe.size());
  }
  return line + "\r\n";
}

}  // namespace tessera::manifest
