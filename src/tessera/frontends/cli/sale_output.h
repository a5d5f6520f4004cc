// Results for people and for spreadsheets.
#pragma once

#include "tessera/tickets/api/result.h"
#include "tessera/tickets/api/seat_index.h"
#include "tessera/tickets/json/fields.h"

namespace tessera::cli {

// To standard output. Throws if it fails, so that a cut export never passes for a whole one.
void write_output(std::string_view text);

// A line for each field, and a table for each list of flat objects. Control characters are escaped.
std::string to_plain_text(const json::Object& object);

// A table with a line for each unbroken run: its labels, or with `map` its seats' states.
json::Array rows_of(const api::Manifest& manifest, const api::SeatMap* map = nullptr);

// The export has a line for each place, or in a series for each part of a package.
std::string order_csv_header(api::EventId event);
std::string order_csv(api::EventId event, const api::Order& order, const api::SeatIndex& index);

}  // namespace tessera::cli
