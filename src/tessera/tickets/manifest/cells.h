// Numbers, prices and runs of seats, as people type them. What cannot be parsed throws BadLine.
#pragma once

#include "tessera/tickets/manifest/table.h"

namespace tessera::manifest {

// Returns the cell, if it can be a label. `what` names it in messages.
std::string_view label(std::string_view what, std::string_view cell);

// Empty unless the cell is a number in plain digits. It never throws.
std::optional<uint64_t> parse_digits(std::string_view digits);
// "500 more" is the size of an area that is no total, though it equals one.
std::string_view without_more(std::string_view cell);

constexpr std::string_view kAccessibleChannel = "accessible";
bool says_accessible(std::string_view cell);

// A whole number from 1 to `most`. `what` names the cell in messages.
uint32_t parse_count(std::string_view what, std::string_view cell, uint32_t most);

// Such as "49.50", "49,5", "$1,250.00" or "1 250 €". Gives minor units.
api::Money parse_price(std::string_view cell, unsigned decimals);

// The currency's sign that stands before or after the amount, or nothing.
std::string_view sign_of(std::string_view cell);
std::string_view without_sign(std::string_view cell);

// For a cell in minor units, such as "4950".
api::Money parse_minor_price(std::string_view cell);

// Exports with a line for each seat may still fill in its last seat and its count.
bool is_one_seat(const Line& line);
// For a run of several seats: why counting on from its first label could invent them, if it could.
std::optional<std::string> doubt_about_run(const Line& line);
// The labels from the line's first seat to its last, or as many as it counts.
std::vector<std::string> expand_run(const Line& line);

}  // namespace tessera::manifest
