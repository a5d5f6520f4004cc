#pragma once

#include "tessera/tickets/api/waiting_list.h"
#include "tessera/tickets/inventory/stock.h"

namespace tessera::inventory {

// What the general sale has for the requests of one scope of a waiting list: one section and tier,
// or one pool. They share the count of its free seats, which is slow to find. The stock must not
// change while this lives.
class Supply {
 public:
  Supply(const Stock& stock, const Layout& layout) : stock_(stock), layout_(layout) {}

  // Whether a hold for it would get neither `sold_out` nor `no_adjacent`.
  [[nodiscard]] bool has(const api::Wanted& wanted);
  // What that hold would get. It needs has().
  [[nodiscard]] api::Places places_for(const api::Wanted& wanted) const;
  // For one free place of the scope: whether the request lacks its places now, and could use that
  // one if the held places came back. `room` is the count of a seat's room_around.
  [[nodiscard]] bool awaits(const api::Wanted& wanted, uint32_t room);

 private:
  // It counts no further than the largest party.
  [[nodiscard]] uint32_t free_seats(FreeSeats::Filter filter);

  const Stock& stock_;
  const Layout& layout_;
  std::optional<uint32_t> free_seats_;
};

// The stretch that a free seat would be in if every held seat were free, as far as the largest
// party could reach from that seat.
api::SeatRun room_around(api::SeatNumber seat, const Stock& stock, const Layout& layout);

}  // namespace tessera::inventory
