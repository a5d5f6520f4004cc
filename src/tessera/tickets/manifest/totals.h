// Keeps a spreadsheet's sums from going on sale as more places.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Sees each line of a file in turn.
class Totals {
 public:
  // What a line gives. Single seats that follow each other on the same terms are one.
  struct Part {
    size_t line = 0;
    std::string section;
    std::string row;  // Empty for standing places.
    uint16_t tier = 0;
    std::string channel;
    uint64_t places = 0;
    size_t lines = 1;
    std::optional<uint64_t> seat;  // The number of a single seat.
    bool is_more = false;          // The line says that it is no total.
  };

  // Throws BadLine if its words say that it is a total.
  void begin(const Line& line);
  void add(const Line& line, const Places& places);
  // Notes a doubt for each line whose number is a sum, unless the event has those places already.
  void finish(const api::Manifest* event, Import& import) const;

 private:
  std::vector<Part> parts_;
  std::string section_;  // Of the last line.
};

// For a manifest that a program wrote, and that has no lines: notes a doubt for each new pool whose
// name says that it is a total, or that has both the name and the size of a section and is not
// among `more_pools`.
void review_totals(const api::Manifest* event, const std::set<std::string>& more_pools,
                   Import& import);

}  // namespace tessera::manifest
