// Release 0.2.0 saw no sides in a row, and read only ASCII digits. Runs are part of a manifest's
// digest, so the retry of a creation or an addition that it made must send its runs again.
#pragma once

#include <optional>

#include "tessera/tickets/manifest/stretches.h"

namespace tessera::manifest {

// Takes a file's sections and their rows in order.
class OlderReading {
 public:
  void begin_section(const std::string& name) { sections_.push_back({name}); }
  void add_row(const std::vector<Stretch>& stretches) {
    append_cut_at_gaps(stretches, sections_.back().rows);
  }

  // Today's manifest of the file with 0.2.0's runs. Empty if the runs are the same.
  std::optional<api::Manifest> if_other_than(const api::Manifest& manifest) && {
    if (sections_ == manifest.sections) return std::nullopt;
    api::Manifest older = manifest;
    older.sections = std::move(sections_);
    return older;
  }

 private:
  std::vector<api::Section> sections_;
};

}  // namespace tessera::manifest
