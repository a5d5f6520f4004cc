#include "tessera/tickets/manifest/csv_line.h"

#include <csv.h>
#include <unicode/uniset.h>
#include <unicode/unistr.h>

namespace tessera::manifest {
namespace {

// Some spreadsheets skip what cannot be seen before they look for a formula, and some take the
// full-width signs too.
bool could_be_formula(std::string_view cell) {
  static const icu::UnicodeSet starts = [] {
    UErrorCode error = U_ZERO_ERROR;
    return icu::UnicodeSet(uR"([=+\-@\uFF1D\uFF0B\uFF0D\uFF20[:White_Space:][:Cc:][:Cf:]])", error);
  }();
  return !cell.empty() &&
         starts.contains(icu::UnicodeString::fromUTF8(cell.substr(0, U8_MAX_LENGTH)).char32At(0)) !=
             0;
}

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
