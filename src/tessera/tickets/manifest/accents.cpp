#include "tessera/tickets/manifest/accents.h"

#include <fmt/core.h>

#include <functional>
#include <span>

#include "tessera/tickets/compare/likeness.h"
#include "tessera/tickets/manifest/garbling.h"
#include "tessera/tickets/manifest/text.h"

namespace tessera::manifest {
namespace {

using Path = LostAccents::Path;

std::string_view label_of(Path path) { return *std::rbegin(path); }

// Equal for labels in one section or row that are alike but for their accents.
std::string key_of(Path path) {
  std::string key;
  for (const std::string_view name : std::span(path).first(path.size() - 1)) (key += name) += '\n';
  return key + compare::likeness_without_accents(label_of(path));
}

bool has_lone_accent(std::string_view label) {
  return can_be_garbled(label) &&
         compare::likeness(label) != compare::likeness_without_accents(label);
}

void for_each_label(const api::Manifest& event, const std::function<void(Path)>& visit) {
  for (const api::Pool& pool : event.pools) visit({pool.name});
  for (const api::Section& section : event.sections) {
    visit({section.name});
    for (const api::Row& row : section.rows) {
      visit({section.name, row.label});
      for (const std::string& seat : row.seats) visit({section.name, row.label, seat});
    }
  }
}

}  // namespace

std::map<std::string, std::string> accented_labels_of(const api::Manifest& event) {
  std::map<std::string, std::string> accented;
  for_each_label(event, [&](Path path) {
    if (has_lone_accent(label_of(path))) accented.try_emplace(key_of(path), label_of(path));
  });
  if (accented.empty()) return accented;
  for_each_label(event, [&](Path path) {
    if (!has_lone_accent(label_of(path))) accented.erase(key_of(path));
  });
  return accented;
}

void LostAccents::hear(Path path, size_t line) {
  if (accented_.empty()) return;
  const auto found = accented_.find(key_of(path));
  if (found == accented_.end()) return;
  if (label_of(path) == found->second) {
    intact_.insert(found->first);
  } else if (!has_lone_accent(label_of(path))) {
    bare_.try_emplace(found->first, line, label_of(path));
  }
}

void LostAccents::finish(Import& import) const {
  for (const auto& [key, bare] : bare_) {
    if (intact_.contains(key) || import.problems.size() >= kMaxProblems) continue;
    import.problems.push_back(
        {bare.first,
         fmt::format(
             "{0} could be the event's {1}, saved without its accent; write that name and save the "
             "file as \"CSV UTF-8\", or if this is another, list {1} in the file too",
             quoted(bare.second), quoted(accented_.at(std::string(key))))});
  }
}

}  // namespace tessera::manifest
