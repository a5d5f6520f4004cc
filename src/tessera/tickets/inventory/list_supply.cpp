#include "tessera/tickets/inventory/list_supply.h"

#include "tessera/tickets/inventory/held_seats.h"

namespace tessera::inventory {

uint32_t Supply::free_seats(FreeSeats::Filter filter) {
  if (!free_seats_) free_seats_ = count_of(stock_.free_seats().lowest(api::kMaxParty, filter));
  return *free_seats_;
}

bool Supply::has(const api::Wanted& wanted) {
  const auto& [best, standing] = wanted;
  if (standing.count > 0)
    return stock_.free_standing(standing.pool, kGeneralSale) >= standing.count;
  const FreeSeats& free = stock_.free_seats();
  if (free.count() < best.count) return false;
  const FreeSeats::Filter filter{best.section, best.tier};
  return free.first_room_for(best.count, filter) ||
         (best.allow_split && free_seats(filter) >= best.count);
}

api::Places Supply::places_for(const api::Wanted& wanted) const {
  const auto& [best, standing] = wanted;
  if (standing.count > 0) return {{}, standing};
  const FreeSeats::Filter filter{best.section, best.tier};
  const std::optional<api::SeatNumber> first = stock_.free_seats().best(best.count, filter);
  if (first) return {{{*first, best.count}}};
  return {stock_.free_seats().lowest(best.count, filter)};
}

bool Supply::awaits(const api::Wanted& wanted, uint32_t room) {
  const auto& [best, standing] = wanted;
  if (standing.count == 0 && !best.allow_split) return room >= best.count && !has(wanted);
  if (has(wanted)) return false;
  if (standing.count > 0) {
    const api::Counts& pool = stock_.totals().pools[standing.pool];
    return pool.free + pool.held >= standing.count;
  }
  const FreeSeats::Filter filter{best.section, best.tier};
  return free_seats(filter) + held_seats(stock_, layout_, filter) >= best.count;
}

api::SeatRun room_around(api::SeatNumber seat, const Stock& stock, const Layout& layout) {
  const auto adjoins_previous = [&](api::SeatNumber one) {
    const Strip& strip = layout.strips[layout.strip_of(one)];
    return (strip.joins >> (one - strip.first) & 1) != 0;
  };
  const auto may_be_free = [&](api::SeatNumber one) {
    const api::SeatState state = stock.state_of(one);
    return state == api::SeatState::kFree || state == api::SeatState::kHeld;
  };
  api::SeatNumber first = seat;
  while (seat - first < api::kMaxParty && adjoins_previous(first) && may_be_free(first - 1))
    --first;
  const api::SeatNumber furthest = std::min(layout.seat_count, seat + api::kMaxParty);
  api::SeatNumber end = seat + 1;
  while (end < furthest && adjoins_previous(end) && may_be_free(end)) ++end;
  return {first, end - first};
}

}  // namespace tessera::inventory
