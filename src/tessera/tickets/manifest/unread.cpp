#include "tessera/tickets/manifest/unread.h"

#include <fmt/format.h>

#include "tessera/tickets/manifest/table.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// Numbers under these only say where to draw a seat, or count the lines.
constexpr std::string_view kHarmless =
    "x y z xpos ypos posx posy xcoord ycoord xcoordinate ycoordinate seatx seaty coordinates "
    "lat lon lng latitude longitude angle rotation id line index";
constexpr size_t kMaxExamples = 3;

// The heading's words, which need no escaping in a shell's single quotes or in a list with commas.
// A heading that has none, or cannot be shown whole, goes by its position.
std::string flag_name_of(std::string_view heading, size_t at) {
  std::string name = fmt::format("{}", fmt::join(words_of(heading), " "));
  const bool is_plain = !name.empty() && quoted(name) == '"' + name + '"';
  return is_plain ? name : fmt::format("column {}", at + 1);
}

}  // namespace

UnreadColumns::UnreadColumns(const ImportOptions& options) {
  for (const std::string& name : options.ignored_columns) ignored_.insert(letters_of(name));
  ignored_.erase("");
}

bool UnreadColumns::is_ignored(std::string_view heading, size_t at) const {
  return !ignored_.empty() && (ignored_.contains(letters_of(heading)) ||
                               ignored_.contains(letters_of(flag_name_of(heading, at))));
}

std::optional<size_t> UnreadColumns::watch(std::string_view heading, size_t at) {
  if (is_ignored(heading, at)) return std::nullopt;
  std::string name = flag_name_of(heading, at);
  const size_t column = std::ranges::find(watched_, name, &Watched::name) - watched_.begin();
  if (column < watched_.size()) return column;
  // A data frame numbers its lines under no heading.
  const bool may_have_numbers =
      heading.empty() || heading == "#" || among(kHarmless, letters_of(heading));
  watched_.push_back({name, heading.empty() ? name : quoted(heading), may_have_numbers});
  return column;
}

void UnreadColumns::add(size_t column, std::string_view cell, size_t line) {
  std::vector<std::string>& examples = watched_[column].examples;
  if (examples.size() == kMaxExamples || cell.empty()) return;
  if (watched_[column].may_have_numbers &&
      cell.find_first_not_of("0123456789+-.,; ") == std::string_view::npos)
    return;
  if (first_line_ == 0) first_line_ = line;
  if (std::string shown = quoted(cell); std::ranges::count(examples, shown) == 0)
    examples.push_back(std::move(shown));
}

void UnreadColumns::finish(Import& import) const {
  std::vector<std::string> columns;
  std::vector<std::string_view> names;
  for (const auto& [name, heading, may_have_numbers, examples] : watched_) {
    if (examples.empty()) continue;
    columns.push_back(fmt::format("{} (with {})", heading, fmt::join(examples, ", ")));
    names.emplace_back(name);
  }
  if (names.empty()) return;
  doubt(import, first_line_,
        fmt::format("the import does not read {0}, which could change what is on sale; rename a "
                    "column that should count, delete the lines that are not for sale, and part "
                    "any run that crosses an aisle. For the "
                    "rest, add --ignore '{1}', or over HTTP the parameter ignore",
                    fmt::join(columns, " or "), fmt::join(names, ",")));
}

}  // namespace tessera::manifest
