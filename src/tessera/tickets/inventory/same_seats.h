#pragma once

#include <span>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/inventory/free_seats.h"

namespace tessera::inventory {

// Chooses as HoldBest does, among the layout's seats that are free in all of these. Their own
// layouts must begin like it. It gives the refusal, or kOk and the seats.
api::Status find_same_seats(const Layout& layout, std::span<const FreeSeats*> dates,
                            const api::Best& wanted, api::SeatRuns& seats);

}  // namespace tessera::inventory
