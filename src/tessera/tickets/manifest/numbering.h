// How the seats of one row and one form of label are numbered: in ones, or as odd and even sides.
#pragma once

#include <span>

#include "tessera/tickets/api/manifest.h"

namespace tessera::manifest {

struct Numbered {
  int64_t number = 0;
  size_t place = 0;  // The caller's.
  const api::Row* listed_in = nullptr;
  bool in_file = true;  // Otherwise only the event has it.
};

// From one of the file's seats to the next of the same numbering.
struct Step {
  Numbered from;
  Numbered to;
  bool adjoins = false;       // The numbers plainly say so.
  bool skips_a_seat = false;  // They plainly say that another seat lies between.
  bool is_in_order = false;   // All numbers of that numbering rise, or all fall.
};

// The seats are in the order in which they are listed.
std::vector<Step> steps_among(std::span<const Numbered> seats);

}  // namespace tessera::manifest
