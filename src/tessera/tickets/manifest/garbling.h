// Finds an event's labels in a file that has been saved or opened in the wrong encoding.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <unicode/ucnv.h>

#include <set>
#include <string>
#include <vector>

namespace tessera::manifest {

// Whether it has letters beyond ASCII, or marks that may stand for them.
bool can_be_garbled(std::string_view label);

// Whether it has U+FFFD, which a program puts for bytes that it cannot read.
bool has_replacement_mark(std::string_view label);

// As two true rows of one alphabet may.
bool differ_in_one_capital(std::string_view one, std::string_view other);

// Two labels are one if they are the same bytes in two encodings, as "Süd" and "SÃ¼d" are, or if
// one has lost the other's letters, as "S?d" has. Either may be the event's.
class Garblings {
 public:
  // Those of the event that can be garbled. They must outlive this.
  explicit Garblings(const std::set<std::string>& present);

  // Null if it is a label of the event, or a new one.
  [[nodiscard]] const std::string* original_of(const std::string& label);

 private:
  // Forms match only if one is telling: it is in a usual encoding, or too long for chance.
  struct Form {
    size_t hash = 0;
    bool telling = false;
  };
  [[nodiscard]] std::vector<Form> forms_of(const std::string& label) const;

  const std::set<std::string>& present_;
  std::vector<icu::LocalUConverterPointer> converters_;
  absl::flat_hash_map<size_t, const std::string*> by_any_form_;
  absl::flat_hash_map<size_t, const std::string*> by_telling_form_;
  absl::flat_hash_set<std::string> new_;  // Every row may repeat them.
};

}  // namespace tessera::manifest
