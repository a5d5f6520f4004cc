#pragma once

#include "tessera/tickets/inventory/stock.h"

namespace tessera::inventory {

// How many of the seats that pass the filter are held, in any channel. The totals have the answer,
// unless the filter has both a section and a tier and each of those has held seats.
uint32_t held_seats(const Stock& stock, const Layout& layout, FreeSeats::Filter filter);

}  // namespace tessera::inventory
