// Keeps a spreadsheet's sums from going on sale as more places.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Sees each line of a file in turn.
class Totals {
 public:
  // How a line's places are sold.
  struct Terms {
    std::optional<api::Money> price;
    std::string_view tier;
    std::string_view channel;
  };

  // Throws BadLine if its words say that it is a total.
  void begin(const Line& line);
  void add_seats(size_t count, const Terms& terms);
  // Throws BadLine if its numbers say so.
  void add_standing(const Line& line, uint32_t count, const Terms& terms);
  // Notes a first or a last line that only its place there gives away.
  void finish(Import& import) const;

 private:
  // Several lines, taken together.
  struct Sum {
    size_t lines = 0;
    uint64_t places = 0;
    api::Money prices = 0;
    double takings = 0;
    // What all of them have, or else nothing.
    std::optional<api::Money> price;
    std::string tier;
    std::string channel;

    void add(size_t count, const Terms& terms);
    // Whether a line of totals might show it: as a sum of prices, as takings, or as an average.
    [[nodiscard]] bool gives_price(api::Money wanted) const;
  };
  struct Area {
    size_t line = 0;
    std::vector<std::string> words;
    Sum own;
  };

  [[nodiscard]] bool could_be_total(const Area& area, const Sum& others) const;

  Sum all_;
  Sum standing_;
  std::vector<uint64_t> running_;  // The places before each line.
  std::optional<Area> first_;
  Sum below_first_;
  std::optional<size_t> suspect_;
  absl::flat_hash_map<std::string, size_t> uses_;  // Of each word for an area, by sections.
  std::string section_;                            // Of the last line.
};

}  // namespace tessera::manifest
