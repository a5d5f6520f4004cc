// Cuts a row, as the file lists it, into runs of seats that adjoin.
#pragma once

#include <vector>

#include "tessera/tickets/api/manifest.h"

namespace tessera::manifest {

// Seats that the file lists together.
struct Stretch {
  api::Row row;
  bool one_by_one = false;
  bool named = false;    // A `run` cell says that they adjoin, whatever their labels.
  bool is_side = false;  // It was cut from a longer one, at a change of side.
};

// Cuts one row's stretches where they change sides and where seats are missing. Digits of every
// script count, and the runs have the labels as they were written.
void append_runs(const std::vector<Stretch>& stretches, std::vector<api::Row>& runs);
// The last step of that. It cuts only where seats are missing, and reads only ASCII digits.
void append_cut_at_gaps(const std::vector<Stretch>& stretches, std::vector<api::Row>& runs);

}  // namespace tessera::manifest
