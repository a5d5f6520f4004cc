// Finds an event's labels in a file that was saved in an encoding without their letters. A program
// then writes the nearest letter, as "L" for "Ł".
#pragma once

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

// For `ImportOptions::accented_labels`.
std::map<std::string, std::string> accented_labels_of(const api::Manifest& event);

// In a word, the look-alike rule has that case. A lone letter may truly be another, as row N beside
// row Ñ, and a file shows that it is by having both.
class LostAccents {
 public:
  explicit LostAccents(const ImportOptions& options) : accented_(options.accented_labels) {}

  // An area, a section and its row, or those and a seat.
  using Path = std::initializer_list<std::string_view>;
  void hear(Path path, size_t line);
  void finish(Import& import) const;

 private:
  const std::map<std::string, std::string>& accented_;
  // Both by the keys of that.
  std::map<std::string_view, std::pair<size_t, std::string>> bare_;  // Its line and its label.
  std::set<std::string_view> intact_;
};

}  // namespace tessera::manifest
