// The model's places: the state of each, the totals, and the choice of best seats.
#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "tessera/tickets/api/command.h"
#include "tessera/tickets/api/result.h"

namespace tessera::check {

// Counts a model's channels from 1, and is never used again. 0 is the general sale.
using ChannelNumber = uint32_t;

class Venue {
 public:
  struct Seat {
    uint32_t row = 0;
    api::SeatState claim = api::SeatState::kFree;  // Free, held or sold.
    bool blocked = false;
    ChannelNumber channel = 0;

    [[nodiscard]] bool taken() const { return claim != api::SeatState::kFree; }
    [[nodiscard]] bool free_in(ChannelNumber asker) const {
      return !taken() && !blocked && channel == asker;
    }
    [[nodiscard]] api::SeatState seen_by(ChannelNumber asker) const {
      return taken() || free_in(asker) ? claim : api::SeatState::kBlocked;
    }
  };
  struct Pool {
    uint16_t tier = 0;
    uint32_t capacity = 0;
    uint32_t held = 0;
    uint32_t sold = 0;
    bool blocked = false;
    std::map<ChannelNumber, uint32_t> untaken;

    [[nodiscard]] uint32_t untaken_in(ChannelNumber channel) const {
      return untaken.contains(channel) ? untaken.at(channel) : 0;
    }
    [[nodiscard]] api::Counts seen_by(ChannelNumber asker) const {
      const uint32_t free = blocked ? 0 : untaken_in(asker);
      return {free, held, sold, capacity - free - held - sold};
    }
  };

  // Takes in the places that it lacks. The manifest must be valid, and begin as the last one did.
  void grow(const api::Manifest& manifest);

  [[nodiscard]] bool has(const api::Places& places) const;
  [[nodiscard]] bool has_section_and_tier(const api::HoldBest& wish) const;
  [[nodiscard]] const std::vector<Seat>& seats() const { return seats_; }
  [[nodiscard]] const std::vector<Pool>& pools() const { return pools_; }
  // The rest take only places, sections and tiers that the venue has.
  [[nodiscard]] api::Money price(const api::Places& places,
                                 const std::vector<api::Money>& prices) const;
  // Whether any seat, free or not, is in the section and tier.
  [[nodiscard]] bool has_seats(const api::HoldBest& wish) const;
  [[nodiscard]] uint32_t free_seats(const api::HoldBest& wish, ChannelNumber channel) const;
  // In any channel.
  [[nodiscard]] uint32_t held_seats(const api::HoldBest& wish) const;
  [[nodiscard]] bool suits(const Seat& seat, const api::HoldBest& wish) const {
    return suits(rows_[seat.row], wish);
  }
  // Whether the seat is one of so many in a row that are each held, or free in the general sale.
  [[nodiscard]] bool is_among_unsold(api::SeatNumber seat, uint32_t count) const;
  [[nodiscard]] std::optional<api::SeatNumber> best_adjacent(const api::HoldBest& wish,
                                                             ChannelNumber channel) const;
  [[nodiscard]] api::SeatRuns lowest_free(const api::HoldBest& wish, ChannelNumber channel) const;

  struct Outlet {
    const Venue* venue = nullptr;
    ChannelNumber channel = 0;
  };
  // Among the seats before `end`, which all the venues have alike, that are free at every outlet.
  // It gives a refusal, or a Held with only its places.
  static api::Result best_of_all(const std::vector<Outlet>& outlets, const api::HoldBest& wish,
                                 api::SeatNumber end);

  void change(const api::SeatRuns& runs, const std::function<void(Seat&)>& edit);
  void change(uint16_t pool, const std::function<void(Pool&)>& edit);
  // The places must have the claim `from`. Standing ones leave or join the channel.
  void claim(const api::Places& places, ChannelNumber channel, api::SeatState from,
             api::SeatState to);

  // Only their counts and states are filled in.
  [[nodiscard]] const api::Availability& totals() const { return totals_; }
  [[nodiscard]] api::SeatMap seat_map(ChannelNumber asker) const;

 private:
  // Stretches this long or longer suit every party alike.
  static constexpr uint32_t kLong = api::kMaxParty + 2;

  struct Row {
    api::SeatNumber first = 0;
    api::SeatNumber end = 0;
    uint16_t section = 0;
    uint16_t tier = 0;
    uint32_t held = 0;
  };
  struct Section {
    api::SeatNumber first = 0;
    api::SeatNumber end = 0;
    uint16_t named_as = 0;  // The first with its name.
  };
  // The seats of one tier that are free in one channel.
  struct Offer {
    uint32_t seats = 0;
    std::vector<uint32_t> by_section;  // Under `named_as`.
    uint32_t longest = 0;              // No stretch is longer.
    // The first seats of its stretches, by their length up to kLong.
    std::array<absl::btree_set<api::SeatNumber>, kLong + 1> stretches;
  };

  // Where the first row from there on begins that has room for the party, or UINT32_MAX.
  [[nodiscard]] api::SeatNumber next_row_for(const api::HoldBest& wish, ChannelNumber channel,
                                             api::SeatNumber from) const;
  void list_stretches(const Row& row, bool listed);
  [[nodiscard]] bool suits(const Row& row, const api::HoldBest& wish) const;
  // Calls visit(offer) for each that suits the wish.
  template <class Visit>
  void for_each_offer(const api::HoldBest& wish, ChannelNumber channel, Visit visit) const;

  std::vector<Seat> seats_;
  std::vector<Row> rows_;
  std::vector<Section> sections_;
  std::vector<Pool> pools_;
  std::map<std::pair<ChannelNumber, uint16_t>, Offer> offers_;
  api::Availability totals_;
};

}  // namespace tessera::check
