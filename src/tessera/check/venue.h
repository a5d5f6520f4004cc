// The model's places: the state of each seat, the totals, and the choice of best seats.
#pragma once

#include <absl/container/btree_set.h>

#include "tessera/api/command.h"
#include "tessera/api/result.h"

namespace tessera::check {

class Venue {
 public:
  // The manifest must be valid.
  explicit Venue(const api::Manifest& manifest);

  [[nodiscard]] bool has(const api::Places& places) const;
  [[nodiscard]] bool has_section_and_tier(const api::HoldBest& wish) const;

  // The rest take only places, sections and tiers that the venue has.
  [[nodiscard]] api::SeatState state(api::SeatNumber seat) const { return state_of(map_, seat); }
  [[nodiscard]] api::Money price(const api::Places& places) const;
  [[nodiscard]] uint32_t free_standing(uint16_t pool) const { return totals_.pools[pool].free; }
  // Whether any seat, free or not, is in the section and tier.
  [[nodiscard]] bool has_seats(const api::HoldBest& wish) const;
  [[nodiscard]] uint32_t free_seats(const api::HoldBest& wish) const;
  [[nodiscard]] std::optional<api::SeatNumber> best_adjacent(const api::HoldBest& wish) const;
  [[nodiscard]] api::SeatRuns lowest_free(const api::HoldBest& wish) const;

  // All of the places must be in the state `from`.
  void move(const api::Places& places, api::SeatState from, api::SeatState to);

  // Their sale state and cursor are not filled in.
  [[nodiscard]] const api::Availability& totals() const { return totals_; }
  [[nodiscard]] api::SeatMap seat_map() const;

 private:
  // Stretches this long or longer suit every party alike.
  static constexpr uint32_t kLong = api::kMaxParty + 2;

  struct Row {
    api::SeatNumber first = 0;
    api::SeatNumber end = 0;
    uint16_t section = 0;
    uint16_t tier = 0;
  };
  struct Tier {
    api::Money price = 0;
    uint32_t free_seats = 0;
    std::vector<uint32_t> free_by_section;
    uint32_t longest = 0;  // No stretch is longer.
    // The first seats of its stretches, by their length up to kLong.
    std::array<absl::btree_set<api::SeatNumber>, kLong + 1> stretches;
  };

  void list_stretches(const Row& row, bool listed);
  [[nodiscard]] std::pair<api::SeatNumber, api::SeatNumber> range_of(
      const api::HoldBest& wish) const;

  std::vector<Row> rows_;
  std::vector<uint32_t> row_of_seat_;
  std::vector<api::SeatNumber> section_starts_;  // And the end of the last.
  std::vector<Tier> tiers_;
  std::vector<uint16_t> tier_of_pool_;
  api::Availability totals_;
  api::SeatMap map_;
};

}  // namespace tessera::check
