// What the heading and the cells of a column about aisles say. Each list is of what is understood,
// so that any other wording is refused.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

bool names_an_aisle(std::string_view heading);
// Whether the cell, as "Aisle" under "Seat type", marks a seat under any heading.
bool says_aisle_seat(std::string_view cell);
AisleHeading read_aisle_heading(std::string_view heading);

bool is_tick(std::string_view cell);
// Empties those of a row's cells that say no. Some words do only beside certain others.
void keep_marks(std::span<std::string_view> cells);

// Whether a cell about several seats only names or describes an aisle, as "Entry aisle" = "3" does,
// and puts none between them.
bool describes_an_aisle(AisleHeading heading, std::string_view cell);

// Whether the cell puts no aisle inside its line's run.
bool leaves_whole(const Line::Rival& rival, std::span<const std::string> seats);

}  // namespace tessera::manifest
