// The orders in a checkpoint that no group runs any more.
#pragma once

#include <filesystem>
#include <functional>

#include "tessera/replication/wire/request.h"
#include "tessera/tickets/api/result.h"
#include "tessera/tickets/api/seat_index.h"

namespace tessera::backup {

using TakeOrders = std::function<void(api::EventId, const api::SeatIndex&, const api::OrderPage&)>;

// `folder` is a stopped replica's data directory, or one of the folders that it has set aside.
// Opening a state changes its files, so this reads a copy in `scratch`. Throws std::runtime_error.
void read_stored_orders(const std::filesystem::path& folder, ByteView secret,
                        const std::filesystem::path& scratch, const TakeOrders& take);

}  // namespace tessera::backup
