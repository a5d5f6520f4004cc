// Turns a venue's spreadsheet into a manifest. See docs/manifests.md.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "tessera/tickets/api/manifest.h"

namespace tessera::manifest {

// 250,000 lines with room for many columns that are not ours.
constexpr size_t kMaxCsvBytes = 64 * kMiB;
// A file with more is not a manifest. One more problem then says that the list was cut.
constexpr size_t kMaxProblems = 10'000;

struct ImportOptions {
  api::Terms terms;
  // By tier, in minor units. They replace the file's prices.
  std::map<std::string, api::Money> prices;
  // For places that get a price from nowhere else.
  std::optional<api::Money> default_price;
  // The currency's, at most api::kMaxDecimals. If they are not given, a price column that names a
  // currency with other decimals than the usual ones is refused.
  std::optional<unsigned> decimals;
  bool decimals_assumed = false;         // As in api::Manifest.
  std::string encoding = "utf-8";        // Any name that ICU knows.
  const api::Manifest* event = nullptr;  // That the places are added to. It must outlive this.
  // Headings of columns that the caller knows to say nothing about the sale. Letter case, spaces
  // and punctuation do not matter, and the file need not have them.
  std::vector<std::string> ignored_columns;
};

inline unsigned decimals_of(const ImportOptions& options) {
  return options.decimals.value_or(api::kUsualDecimals);
}
// Reads a price in major units. Throws BadLine, also if the decimals are assumed.
api::Money price_in(std::string_view text, const ImportOptions& options);

// For a file whose places are to be added to the event. Its tiers then need no prices.
ImportOptions options_for_adding_to(const api::Manifest& event);

struct Problem {
  size_t line = 0;  // From 1, or 0 for the file as a whole.
  std::string message;
  // The file could be read all the same, but may not mean that. It is refused like any other.
  bool is_doubt = false;
  bool operator==(const Problem&) const = default;
};
// As "line 7: ...".
std::string describe(const Problem& problem);

struct Import {
  api::Manifest manifest;  // Valid if, and only if, there are no problems.
  std::vector<Problem> problems;
  std::vector<std::string> ignored_columns;
  std::vector<size_t> ignored_lines;  // Those above the header that are not empty.
  // What earlier releases made of the same bytes, where that differs or is now in doubt. The newest
  // comes first. They serve only to recognise a retry of what such a release did.
  std::vector<api::Manifest> older_readings;
  api::Origin origin;  // For a spreadsheet that was read whole.

  [[nodiscard]] bool was_read_whole() const {
    return std::ranges::all_of(problems, &Problem::is_doubt);
  }
};

// Takes any bytes. It changes nothing anywhere, so a dry run is this call alone.
Import import_csv(std::string_view text, const ImportOptions& options = {});
// The same for a manifest that came in another form. `event` is as in ImportOptions.
// `more_pools` names those that it says are no total, as a spreadsheet does with "more".
Import import_manifest(api::Manifest manifest, const api::Manifest* event,
                       const std::set<std::string>& more_pools);

}  // namespace tessera::manifest
