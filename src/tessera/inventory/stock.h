#pragma once

#include "tessera/inventory/free_seats.h"

namespace tessera::inventory {

// The state of every place in an event, and the totals. It does not know who has them.
class Stock {
 public:
  // The layout must outlive this.
  explicit Stock(const Layout& layout);

  // The places must all be in the state `from`.
  void move(const api::Places& places, api::SeatState from, api::SeatState to);

  // Those of the canonical, known seats that are in another state.
  [[nodiscard]] api::SeatRuns not_in(api::SeatState state, const api::SeatRuns& seats) const;
  [[nodiscard]] const FreeSeats& free_seats() const { return free_; }
  // Its `sale` means nothing.
  [[nodiscard]] const api::Availability& totals() const { return totals_; }
  // As in api::SeatMap.
  [[nodiscard]] ByteView states() const { return states_; }

  // What moving a known seat would touch.
  void prefetch_seat(api::SeatNumber seat) const;

 private:
  [[nodiscard]] api::SeatState state_of(api::SeatNumber seat) const {
    return static_cast<api::SeatState>(states_[seat / 4] >> (seat % 4 * 2) & 3);
  }

  const Layout& layout_;
  FreeSeats free_;
  Bytes states_;
  api::Availability totals_;
};

}  // namespace tessera::inventory
