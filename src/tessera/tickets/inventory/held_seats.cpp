#include "tessera/tickets/inventory/held_seats.h"

#include <bit>

namespace tessera::inventory {
namespace {

uint32_t held_in_tier(const Stock& stock, const Layout& layout, std::optional<uint16_t> tier) {
  const api::Availability& totals = stock.totals();
  uint32_t held = tier ? totals.tiers[*tier].held : totals.total.held;
  for (size_t pool = 0; pool < totals.pools.size(); ++pool) {
    if (!tier || layout.pool_tiers[pool] == *tier) held -= totals.pools[pool].held;
  }
  return held;
}

// It looks at 28 seats at a time, which lie within eight bytes of the states wherever they begin.
uint32_t held_in_strip(const Stock& stock, const Strip& strip) {
  static_assert(static_cast<int>(api::SeatState::kHeld) == 1);
  constexpr uint32_t kSeatsPerLook = 28;
  constexpr uint64_t kLowBits = UINT64_MAX / 3;
  uint32_t held = 0;
  for (uint32_t done = 0; done < strip.count; done += kSeatsPerLook) {
    const api::SeatNumber first = strip.first + done;
    const ByteView bytes = stock.states().subspan(first / 4);
    uint64_t states = 0;
    std::memcpy(&states, bytes.data(), std::min(sizeof states, bytes.size()));
    const uint64_t wanted = bits_of(first % 4 * 2, 2 * std::min(kSeatsPerLook, strip.count - done));
    held += std::popcount(states & ~(states >> 1) & kLowBits & wanted);
  }
  return held;
}

}  // namespace

uint32_t held_seats(const Stock& stock, const Layout& layout, FreeSeats::Filter filter) {
  const uint32_t in_tier = held_in_tier(stock, layout, filter.tier);
  if (!filter.section || in_tier == 0) return in_tier;
  uint32_t held = 0;
  uint16_t part = layout.parts[*filter.section].first;
  do {
    const uint32_t in_part = stock.totals().sections[part].held;
    if (!filter.tier || in_part == 0) {
      held += in_part;
      continue;
    }
    for (uint32_t at = layout.section_starts[part]; at < layout.section_starts[part + 1]; ++at) {
      if (layout.strips[at].tier == *filter.tier) held += held_in_strip(stock, layout.strips[at]);
    }
  } while ((part = layout.parts[part].next) != 0);
  return held;
}

}  // namespace tessera::inventory
