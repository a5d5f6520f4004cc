// Numbers, prices and runs of seats, as people type them. Each function throws BadLine.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// A whole number from 1 to `most`. `what` names the cell in messages.
uint32_t parse_count(std::string_view what, std::string_view cell, uint32_t most);

// Such as "49.50", "49,5", "$1,250.00" or "1 250 €". Gives minor units.
api::Money parse_price(std::string_view cell, unsigned decimals);

// The currency's sign that stands before or after the amount, or nothing.
std::string_view sign_of(std::string_view cell);
std::string_view without_sign(std::string_view cell);

// For a cell in minor units, such as "4950".
api::Money parse_minor_price(std::string_view cell);

// The labels from the line's first seat to its last, or as many as it counts.
std::vector<std::string> expand_run(const Line& line);

}  // namespace tessera::manifest
