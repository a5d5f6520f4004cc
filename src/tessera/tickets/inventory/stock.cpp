#include "tessera/tickets/inventory/stock.h"

#include "tessera/base/check.h"

namespace tessera::inventory {
namespace {

using api::Counts;
using api::SeatState;

// In the order of SeatState.
constexpr std::array kCountOf = {&Counts::free, &Counts::held, &Counts::sold, &Counts::blocked};

}  // namespace

Stock::Stock(const Layout& layout)
    : layout_(&layout),
      free_(layout, true),
      states_((layout.seat_count + kStatesPerWord - 1) / kStatesPerWord),
      totals_(layout.unsold) {}

template <class Visit>
void Stock::for_each_alike(api::SeatRun seats, Visit visit) const {
  const api::SeatNumber end = seats.first + seats.count;
  for (api::SeatNumber first = seats.first, next = first; first < end; first = next) {
    while (next < end && home_of(next) == home_of(first) && state_of(next) == state_of(first))
      ++next;
    visit(api::SeatRun{first, next - first});
  }
}

Stock::Stock(const Layout& layout, const Stock& before) : Stock(layout) {
  if (before.homes_) {
    for (const auto& [channel, seats] : before.homes_->free_seats) set_channel({}, channel);
  }
  before.for_each_alike({0, before.layout_->seat_count}, [&](api::SeatRun run) {
    if (before.is_taken(run.first)) move({{run}}, SeatState::kFree, before.state_of(run.first));
    if (const Home home = before.home_of(run.first); home != 0) set_home(run, 0, home);
  });
  for (size_t at = 0; at < before.totals_.pools.size(); ++at) {
    const auto pool = static_cast<uint16_t>(at);
    pull({pool, before.totals_.pools[pool].held}, kGeneralSale, SeatState::kHeld);
    pull({pool, before.totals_.pools[pool].sold}, kGeneralSale, SeatState::kSold);
    if (!before.homes_) continue;
    set_pool_blocked(pool, before.homes_->pools[pool].blocked);
    for (ChannelId channel = 1; channel <= api::kMaxChannels; ++channel) {
      transfer({pool, before.standing_at_home(pool, channel)}, kGeneralSale, channel);
    }
  }
}

Stock::Homes& Stock::homes() {
  if (!homes_) {
    homes_ = std::make_unique<Homes>();
    homes_->seats.resize(layout_->seat_count);
    homes_->pools.resize(totals_.pools.size());
  }
  return *homes_;
}

[[gnu::always_inline]] inline void Stock::recount(Counts& part, uint16_t tier, uint32_t count,
                                                  SeatState from, SeatState to) {
  const auto source = kCountOf[static_cast<size_t>(from)];
  const auto target = kCountOf[static_cast<size_t>(to)];
  TESSERA_CHECK(part.*source >= count);
  for (Counts* counts : {&part, &totals_.tiers[tier], &totals_.total}) {
    counts->*source -= count;
    counts->*target += count;
  }
}

// Inlined where the states are constants, which halves the work outside the index.
[[gnu::always_inline]] inline void Stock::move_inline(const api::Places& places, SeatState from,
                                                      SeatState to) {
  constexpr uint64_t kEachSeat = UINT64_MAX / 3;  // A 1 in each state's place.
  const uint64_t before = kEachSeat * static_cast<unsigned>(from);
  const uint64_t change = before ^ kEachSeat * static_cast<unsigned>(to);
  const Layout& layout = *layout_;
  layout.for_each_piece(
      places.seats, [&](uint32_t strip, api::SeatRun piece) __attribute__((always_inline)) {
        api::SeatRun rest = piece;
        do {
          const uint32_t offset = rest.first % kStatesPerWord;
          const uint32_t count = std::min(rest.count, kStatesPerWord - offset);
          const uint64_t bits = bits_of(2 * offset, 2 * count);
          uint64_t& word = states_[rest.first / kStatesPerWord];
          TESSERA_CHECK(((word ^ before) & bits) == 0);
          word ^= change & bits;
          rest = {rest.first + count, rest.count - count};
        } while (rest.count > 0);
        const Strip& shape = layout.strips[strip];
        recount(totals_.sections[shape.section], shape.tier, piece.count, from, to);
        if (from == SeatState::kFree || to == SeatState::kFree) free_.flip(strip, piece);
      });
  const auto [pool, count] = places.standing;
  if (count > 0) recount(totals_.pools[pool], layout.pool_tiers[pool], count, from, to);
}

void Stock::move(const api::Places& places, SeatState from, SeatState to) {
  move_inline(places, from, to);
}

SeatState Stock::flip(api::SeatRun seats, Home home) {
  if (home == kGeneralSale) return SeatState::kFree;  // move() flips those.
  if (home < kBlocked) {
    FreeSeats& free = homes_->free_seats.at(home);
    layout_->for_each_piece({seats},
                            [&](uint32_t strip, api::SeatRun piece) { free.flip(strip, piece); });
  }
  return SeatState::kBlocked;
}

void Stock::pull(api::Share share, ChannelId channel, SeatState to) {
  const auto [pool, count] = share;
  const bool on_show = is_on_show(pool, channel);
  TESSERA_CHECK(standing_at_home(pool, channel) >= count);
  if (!on_show) homes_->pools[pool].hidden[channel] -= count;
  recount(totals_.pools[pool], layout_->pool_tiers[pool], count,
          on_show ? SeatState::kFree : SeatState::kBlocked, to);
}

void Stock::push(api::Share share, ChannelId channel, SeatState from) {
  const auto [pool, count] = share;
  const bool on_show = is_on_show(pool, channel);
  if (!on_show) homes().pools[pool].hidden[channel] += count;
  recount(totals_.pools[pool], layout_->pool_tiers[pool], count, from,
          on_show ? SeatState::kFree : SeatState::kBlocked);
}

void Stock::take(const api::Places& places, ChannelId channel, SeatState to) {
  if (channel == kGeneralSale && to == SeatState::kHeld) [[likely]]
    return move_inline(places, SeatState::kFree, SeatState::kHeld);
  if (channel == kGeneralSale) return move(places, SeatState::kFree, to);
  for (const api::SeatRun run : places.seats) move({{run}}, flip(run, channel), to);
  const auto [pool, count] = places.standing;
  if (count > 0) pull({pool, count}, channel, to);
}

void Stock::give_back(const api::Places& places, ChannelId channel, SeatState from) {
  if (!homes_ && from == SeatState::kHeld) [[likely]]
    return move_inline(places, SeatState::kHeld, SeatState::kFree);
  if (!homes_) return move(places, from, SeatState::kFree);
  for (const api::SeatRun seats : places.seats) {
    for_each_alike(seats,
                   [&](api::SeatRun run) { move({{run}}, from, flip(run, home_of(run.first))); });
  }
  const auto [pool, count] = places.standing;
  if (count > 0) push({pool, count}, channel, from);
}

void Stock::give_back_sold_seats() {
  for_each_alike({0, layout_->seat_count}, [&](api::SeatRun run) {
    if (state_of(run.first) == SeatState::kSold)
      move({{run}}, SeatState::kSold, flip(run, home_of(run.first)));
  });
}

void Stock::set_home(api::SeatRun seats, Home kept_bits, Home added_bits) {
  std::vector<Home>& all = homes().seats;
  for_each_alike(seats, [&](api::SeatRun run) {
    const Home old = all[run.first];
    const Home home = (old & kept_bits) | added_bits;
    std::fill_n(all.begin() + run.first, run.count, home);
    if (is_taken(run.first)) return;
    const SeatState from = flip(run, old);
    const SeatState to = flip(run, home);
    if (from != to) move({{run}}, from, to);
  });
}

void Stock::set_channel(api::SeatRun seats, ChannelId channel) {
  if (channel != kGeneralSale) homes().free_seats.try_emplace(channel, *layout_, false);
  set_home(seats, kBlocked, channel);
}

void Stock::set_blocked(api::SeatRun seats, bool blocked) {
  set_home(seats, kBlocked - 1, blocked ? kBlocked : 0);
}

void Stock::set_pool_blocked(uint16_t pool, bool blocked) {
  const api::Share all{pool, standing_at_home(pool, kGeneralSale)};
  pull(all, kGeneralSale, SeatState::kBlocked);
  homes().pools[pool].blocked = blocked;
  push(all, kGeneralSale, SeatState::kBlocked);
}

void Stock::transfer(api::Share share, ChannelId from, ChannelId to) {
  pull(share, from, SeatState::kBlocked);
  push(share, to, SeatState::kBlocked);
}

api::SeatMap Stock::map_for(ChannelId channel) const {
  api::SeatMap map{
      .seat_count = layout_->seat_count, .states = copy_of(states()), .pools = totals_.pools};
  if (channel == kGeneralSale) return map;
  constexpr auto kFreeOrBlocked =
      static_cast<unsigned>(SeatState::kFree) ^ static_cast<unsigned>(SeatState::kBlocked);
  for (api::SeatNumber seat = 0; seat < map.seat_count; ++seat) {
    if (is_free(seat, kGeneralSale) || is_free(seat, channel))
      map.states[seat / 4] ^= kFreeOrBlocked << (seat % 4 * 2);
  }
  for (size_t pool = 0; pool < map.pools.size(); ++pool) {
    Counts& counts = map.pools[pool];
    counts.blocked += std::exchange(counts.free, free_standing(pool, channel));
    counts.blocked -= counts.free;
  }
  return map;
}

void Stock::prefetch_seat(api::SeatNumber seat, uint32_t strip) const {
  const Strip& shape = layout_->strips[strip];
  prefetch_state(seat);
  if (homes_) prefetch(&homes_->seats[seat]);
  prefetch(&shape + 1);  // Where the seat is, if not in this strip.
  prefetch(&totals_.sections[shape.section]);
  prefetch(&totals_.tiers[shape.tier]);
  free_.prefetch_flip(strip);
}

}  // namespace tessera::inventory
