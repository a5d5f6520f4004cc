// Columns such as "Aisle after" or "Aisle seat", which are rivals of `run`.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

bool names_an_aisle(std::span<const std::string> words);

// Whether the aisle that the cell states, if any, is at an end of the line's seats.
bool is_beside(const Line::Rival& aisle, std::span<const std::string> seats);

// Sees each line of one row in turn.
class Aisles {
 public:
  // Whether one may lie between the line before and this one.
  bool come_before(const Line& line);

 private:
  bool has_flags_ = false;  // Some seat was on no aisle, so a 1 is a yes and not an aisle's number.
  // Of the line before.
  bool follows_ = false;
  std::optional<Digest> beside_;
};

}  // namespace tessera::manifest
