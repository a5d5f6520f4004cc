// Every label of a manifest, with the section and the row that it is in.
#pragma once

#include <functional>
#include <span>

#include "tessera/tickets/api/manifest.h"

namespace tessera::manifest {

// An area, a section and its row, or those and a seat.
using Path = std::initializer_list<std::string_view>;

inline std::string_view label_of(Path path) { return *std::rbegin(path); }

// Equal for labels in one section or row.
inline std::string scope_of(Path path) {
  std::string scope;
  for (const std::string_view name : std::span(path).first(path.size() - 1))
    (scope += name) += '\n';
  return scope;
}

inline void for_each_label(const api::Manifest& plan, const std::function<void(Path)>& visit) {
  for (const api::Pool& pool : plan.pools) visit({pool.name});
  for (const api::Section& section : plan.sections) {
    visit({section.name});
    for (const api::Row& row : section.rows) {
      visit({section.name, row.label});
      for (const std::string& seat : row.seats) visit({section.name, row.label, seat});
    }
  }
}

}  // namespace tessera::manifest
