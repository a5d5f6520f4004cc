#pragma once

#include "tessera/base/prefetch.h"
#include "tessera/tickets/inventory/free_seats.h"

namespace tessera::inventory {

// Counts an event's channels from 1. The number of one that has ended is used again.
using ChannelId = uint8_t;
constexpr ChannelId kGeneralSale = 0;

// The state of every place in an event, and the totals. It does not know who has them.
//
// A place that is neither held nor sold is at home: in its channel, or blocked. The states and
// totals are the general sale's view, in which all other homes look blocked.
class Stock {
 public:
  // The layout must outlive this.
  explicit Stock(const Layout& layout);
  // For a layout that has gained places, which go to the general sale.
  Stock(const Layout& layout, const Stock& before);

  // The places must be free in the channel.
  void take(const api::Places& places, ChannelId channel, api::SeatState to);
  void sell(const api::Places& places) {
    move(places, api::SeatState::kHeld, api::SeatState::kSold);
  }
  // Seats know their homes. Standing places go to `channel`.
  void give_back(const api::Places& places, ChannelId channel, api::SeatState from);
  // All of them, but no standing places.
  void give_back_sold_seats();

  // These change the homes of places in any state.
  void set_channel(api::SeatRun seats, ChannelId channel);
  void set_blocked(api::SeatRun seats, bool blocked);
  void set_pool_blocked(uint16_t pool, bool blocked);
  // They must be at home in `from`.
  void transfer(api::Share share, ChannelId from, ChannelId to);

  // False while every home is the general sale.
  [[nodiscard]] bool has_homes() const { return homes_ != nullptr; }
  [[nodiscard]] api::SeatState state_of(api::SeatNumber seat) const {
    return static_cast<api::SeatState>(
        states_[seat / kStatesPerWord] >> (seat % kStatesPerWord * 2) & 3);
  }
  [[nodiscard]] bool is_taken(api::SeatNumber seat) const {
    return state_of(seat) == api::SeatState::kHeld || state_of(seat) == api::SeatState::kSold;
  }
  [[nodiscard]] bool is_blocked(api::SeatNumber seat) const { return home_of(seat) >= kBlocked; }
  [[nodiscard]] ChannelId channel_of(api::SeatNumber seat) const {
    return home_of(seat) % kBlocked;
  }
  [[nodiscard]] bool is_free(api::SeatNumber seat, ChannelId channel) const {
    if (channel == kGeneralSale) return state_of(seat) == api::SeatState::kFree;
    return home_of(seat) == channel && !is_taken(seat);
  }
  // Those of the canonical, known seats for which `test` is true.
  template <class Test>
  [[nodiscard]] static api::SeatRuns where(const api::SeatRuns& seats, Test test) {
    api::SeatRuns found;
    for (const api::SeatRun run : seats) {
      for (api::SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
        if (test(seat)) append_run(found, {seat, 1});
      }
    }
    return found;
  }

  // The channel must have been given seats with set_channel, if only an empty run.
  [[nodiscard]] const FreeSeats& free_seats(ChannelId channel = kGeneralSale) const {
    return channel == kGeneralSale ? free_ : homes_->free_seats.at(channel);
  }
  // How many of the pool's places are at home in the channel, and how many can be held there.
  [[nodiscard]] uint32_t standing_at_home(uint16_t pool, ChannelId channel) const {
    return is_on_show(pool, channel) ? totals_.pools[pool].free
                                     : homes_->pools[pool].hidden[channel];
  }
  [[nodiscard]] uint32_t free_standing(uint16_t pool, ChannelId channel) const {
    return homes_ && homes_->pools[pool].blocked ? 0 : standing_at_home(pool, channel);
  }
  // Whether the general sale sees the places that are at home there as free.
  [[nodiscard]] bool is_on_show(uint16_t pool, ChannelId channel) const {
    return channel == kGeneralSale && !(homes_ && homes_->pools[pool].blocked);
  }

  // Its `sale` means nothing.
  [[nodiscard]] const api::Availability& totals() const { return totals_; }
  // As in api::SeatMap.
  [[nodiscard]] ByteView states() const {
    return {reinterpret_cast<const uint8_t*>(states_.data()), (layout_->seat_count + 3) / 4};
  }
  // Its states, count and pools.
  [[nodiscard]] api::SeatMap map_for(ChannelId channel) const;

  // For a known seat: what is_taken reads, and what moving it would touch.
  void prefetch_state(api::SeatNumber seat) const { prefetch(&states_[seat / kStatesPerWord]); }
  void prefetch_seat(api::SeatNumber seat) const {
    // At worst a neighbour of the seat's strip, which nearly always shares its cache lines.
    prefetch_seat(seat, layout_->strip_near[seat / Layout::kNearSeats]);
  }
  void prefetch_strip(uint32_t strip) const { prefetch_seat(layout_->strips[strip].first, strip); }

 private:
  // A channel, plus kBlocked for a blocked seat.
  using Home = uint8_t;
  static constexpr Home kBlocked = 0x80;
  static constexpr uint32_t kStatesPerWord = 32;

  struct Homes {
    struct Pool {
      bool blocked = false;
      std::array<uint32_t, api::kMaxChannels + 1> hidden{};  // At home, and not on show.
    };
    std::vector<Home> seats;
    absl::flat_hash_map<ChannelId, FreeSeats> free_seats;
    std::vector<Pool> pools;
  };

  [[nodiscard]] Home home_of(api::SeatNumber seat) const {
    return homes_ ? homes_->seats[seat] : 0;
  }
  Homes& homes();
  void prefetch_seat(api::SeatNumber seat, uint32_t strip) const;
  // Calls visit(run) for each run of seats with one home and one state. It may change that run.
  template <class Visit>
  void for_each_alike(api::SeatRun seats, Visit visit) const;
  // The places must all be in the state `from`.
  void move(const api::Places& places, api::SeatState from, api::SeatState to);
  inline void move_inline(const api::Places& places, api::SeatState from, api::SeatState to);
  inline void recount(api::Counts& part, uint16_t tier, uint32_t count, api::SeatState from,
                      api::SeatState to);
  // Adds the seats to the free ones of their home, or takes them out. Returns how they look there.
  api::SeatState flip(api::SeatRun seats, Home home);
  void set_home(api::SeatRun seats, Home kept_bits, Home added_bits);
  void pull(api::Share share, ChannelId channel, api::SeatState to);
  void push(api::Share share, ChannelId channel, api::SeatState from);

  const Layout* layout_;
  std::unique_ptr<Homes> homes_;
  FreeSeats free_;
  std::vector<uint64_t> states_;
  api::Availability totals_;
};

}  // namespace tessera::inventory
