// Columns that the import does not read. Any of them could say that a seat is not for sale, that a
// run has only odd numbers, or what the real price is. No list of words can tell which do, so the
// caller must name each one as ignored.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "tessera/tickets/manifest/import.h"

namespace tessera::manifest {

class UnreadColumns {
 public:
  explicit UnreadColumns(const ImportOptions& options);

  // Whether the caller has named the column with this heading, which is the `at`th from 0.
  [[nodiscard]] bool is_ignored(std::string_view heading, size_t at) const;
  // Returns the column's number for `add`, or nothing if it is ignored.
  std::optional<size_t> watch(std::string_view heading, size_t at);
  void add(size_t column, std::string_view cell, size_t line);
  // Notes one doubt for all that have something in them, with the flag that would settle it.
  void finish(Import& import) const;

 private:
  struct Watched {
    std::string name;  // As `--ignore` takes it.
    std::string heading;
    bool may_have_numbers = false;
    std::vector<std::string> examples;
  };

  absl::flat_hash_set<std::string> ignored_;
  std::vector<Watched> watched_;
  size_t first_line_ = 0;
};

}  // namespace tessera::manifest
