// Holds the columns that are not read against those that are. One that could decide a seat or a
// price is dropped only where it agrees with them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Sees each line of a file in turn, and notes a doubt for each cell that disagrees.
class Rivals {
 public:
  Rivals(const ImportOptions& options, Import& import) : options_(options), import_(import) {}

  // What the event has settled, so that a second column is no doubt: the price of the line's row or
  // pool, or all of its places.
  enum class Settled : uint8_t { kNothing, kPrice, kAll };
  void check(const Line& line, const Places& places, Settled settled);
  // Notes a doubt about the line, unless it turns out to be of a pool that the event has.
  void doubt_about(const Line& line, const Places& places, std::string message);
  // `settled_pools` names those that the event has with the file's size, which takes all their
  // lines.
  void finish(const std::set<std::string>& settled_pools);

 private:
  using RowName = std::pair<std::string, std::string>;  // With its section's.
  // A number that is not its own line's, and so must be that of its row, its section or the file.
  struct Claim {
    size_t line = 0;
    RowName row;
    uint64_t places = 0;
    std::string message;
    bool is_pool = false;
  };

  [[nodiscard]] bool price_agrees(const Line::Rival& rival, const Places& places) const;
  [[nodiscard]] bool agrees(const Line::Rival& rival, const Line& line, const Places& places) const;
  void watch_for_counter(const Line& line);

  const ImportOptions& options_;
  Import& import_;
  std::vector<Claim> claims_;
  std::vector<Claim> of_pools_;                    // For an addition, each line's first doubt.
  absl::flat_hash_map<RowName, uint64_t> places_;  // A section's own are under an empty row.
  absl::flat_hash_map<std::string, uint64_t> with_standing_;  // By section.
  uint64_t total_ = 0;

  // What a vague heading's seats have been so far.
  struct Counted {
    std::string heading;
    std::vector<uint64_t> numbers;
    std::optional<RowName> first_row;
    size_t line_of_second_row = 0;
    bool has_text = false;
  } counted_;
};

}  // namespace tessera::manifest
