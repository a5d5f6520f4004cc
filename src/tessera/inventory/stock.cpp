#include "tessera/inventory/stock.h"

#include "tessera/base/check.h"
#include "tessera/base/prefetch.h"

namespace tessera::inventory {
namespace {

using api::Counts;
using api::SeatState;

// In the order of SeatState.
constexpr std::array kCountOf = {&Counts::free, &Counts::held, &Counts::sold, &Counts::blocked};

}  // namespace

Stock::Stock(const Layout& layout)
    : layout_(layout),
      free_(layout),
      states_((layout.seat_count + 3) / 4),
      totals_(layout.unsold) {}

void Stock::move(const api::Places& places, SeatState from, SeatState to) {
  const auto source = kCountOf[static_cast<size_t>(from)];
  const auto target = kCountOf[static_cast<size_t>(to)];
  const auto recount = [&](Counts& part, uint16_t tier, uint32_t count) {
    TESSERA_CHECK(part.*source >= count);
    for (Counts* counts : {&part, &totals_.tiers[tier], &totals_.total}) {
      counts->*source -= count;
      counts->*target += count;
    }
  };

  const unsigned change = static_cast<unsigned>(from) ^ static_cast<unsigned>(to);
  layout_.for_each_piece(places.seats, [&](uint32_t strip, api::SeatRun piece) {
    for (api::SeatNumber seat = piece.first; seat < piece.first + piece.count; ++seat) {
      TESSERA_CHECK(state_of(seat) == from);
      states_[seat / 4] ^= change << (seat % 4 * 2);
    }
    if (from == SeatState::kFree || to == SeatState::kFree) free_.flip(strip, piece);
    const Strip& shape = layout_.strips[strip];
    recount(totals_.sections[shape.section], shape.tier, piece.count);
  });
  const api::Standing standing = places.standing;
  if (standing.count > 0) {
    recount(totals_.pools[standing.pool], layout_.pool_tiers[standing.pool], standing.count);
  }
}

api::SeatRuns Stock::not_in(SeatState state, const api::SeatRuns& seats) const {
  api::SeatRuns others;
  for (const api::SeatRun run : seats) {
    for (api::SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
      if (state_of(seat) != state) append_run(others, {seat, 1});
    }
  }
  return others;
}

void Stock::prefetch_seat(api::SeatNumber seat) const {
  // At worst a neighbour of the seat's strip, which nearly always shares its cache lines.
  const uint32_t strip = layout_.strip_near[seat / kStripSeats];
  const Strip& shape = layout_.strips[strip];
  prefetch(&states_[seat / 4]);
  prefetch(&shape + 1);  // Where the seat is, if not in this strip.
  prefetch(&totals_.sections[shape.section]);
  prefetch(&totals_.tiers[shape.tier]);
  free_.prefetch_flip(strip);
}

}  // namespace tessera::inventory
