// What the heading and the cells of a column about aisles say. Each list is of what is understood,
// so that any other wording is refused.
#pragma once

#include <functional>

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// What a mark in the column says of its seat.
enum class AisleKind : uint8_t {
  kAfter,   // "Aisle after"
  kBefore,  // "Aisle before"
  kBeside,  // "Aisle seat": there is one on some side of it.
  kHand,    // "Aisle left". No file says whose left that is.
  kPlaced,  // "After aisle", "Aisle break": some other way to say where one is.
  kOther,
};

bool names_an_aisle(std::string_view heading);
// Whether the cell, as "Aisle" under "Seat type", marks a seat under any heading.
bool says_aisle_seat(std::string_view cell);
AisleKind aisle_kind_of(std::string_view heading);

bool is_tick(std::string_view cell);
// Empties those of a row's cells that say no. Some words do only beside certain others.
void keep_marks(std::span<std::string_view> cells);

using IsSeat = std::function<bool(const std::string& word)>;
// Whether a cell about several seats only names or describes an aisle, as "Entry aisle" = "3" does,
// and puts none between them.
bool describes_an_aisle(std::string_view heading, std::string_view cell, const IsSeat& is_inner);

// Whether the cell puts no aisle inside its line's run.
bool leaves_whole(const Line::Rival& aisle, std::span<const std::string> seats);

}  // namespace tessera::manifest
