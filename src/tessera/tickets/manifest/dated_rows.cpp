#include "tessera/tickets/manifest/dated_rows.h"

#include <fmt/core.h>

#include "tessera/tickets/manifest/labels.h"
#include "tessera/tickets/manifest/paths.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

// The rows and seats of a kind that `one` has and `other` lacks, each with its scope.
using Scoped = std::set<std::pair<std::string, std::string_view>>;
Scoped only_in(const api::Manifest& one, const api::Manifest& other,
               bool (*is_of_kind)(std::string_view)) {
  Scoped labels;
  for_each_label(one, [&](Path path) {
    if (path.size() > 1 && is_of_kind(label_of(path)))
      labels.emplace(scope_of(path), label_of(path));
  });
  for_each_label(other, [&](Path path) {
    if (!labels.empty()) labels.erase({scope_of(path), label_of(path)});
  });
  return labels;
}

void review(const api::Manifest& typed, const api::Manifest& made, Import& import) {
  const Scoped numbered = only_in(typed, made, is_two_numbers);
  if (numbered.empty()) return;
  std::map<std::pair<std::string_view, std::string_view>, std::string_view> by_number;
  for (const auto& [scope, label] : numbered) {
    for (const std::string_view number : numbers_in(label))
      by_number.try_emplace({scope, number}, label);
  }
  for (const auto& [scope, date] : only_in(made, typed, may_name_a_month)) {
    for (const std::string_view number : numbers_in(date)) {
      const auto label = by_number.find({scope, number});
      if (label == by_number.end() || import.problems.size() >= kMaxProblems) continue;
      import.problems.push_back(
          {0, fmt::format(
                  "in section {}, {} could be {}, if a spreadsheet made a date of it; write it as "
                  "the event does, or if they are two, list the event's whole section in the file",
                  quoted(scope.substr(0, scope.find('\n'))), quoted(date), quoted(label->second))});
    }
  }
}

}  // namespace

void review_dated_rows(const api::Manifest& event, Import& import) {
  review(event, import.manifest, import);
  review(import.manifest, event, import);
}

}  // namespace tessera::manifest
