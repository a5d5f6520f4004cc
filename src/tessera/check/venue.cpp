#include "tessera/check/venue.h"

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::check {
namespace {

using api::SeatNumber;
using api::SeatState;

uint32_t& count_in(api::Counts& counts, SeatState state) {
  return *std::array{&counts.free, &counts.held, &counts.sold, &counts.blocked}.at(
      static_cast<size_t>(state));
}

void shift(std::initializer_list<api::Counts*> all, SeatState from, SeatState to, uint32_t places) {
  for (api::Counts* counts : all) {
    count_in(*counts, from) -= places;
    count_in(*counts, to) += places;
  }
}

}  // namespace

Venue::Venue(const api::Manifest& manifest) : tiers_(manifest.tiers.size()) {
  totals_.sections.resize(manifest.sections.size());
  totals_.tiers.resize(tiers_.size());
  for (size_t tier = 0; tier < tiers_.size(); ++tier) {
    tiers_[tier].price = manifest.tiers[tier].price;
    tiers_[tier].free_by_section.resize(manifest.sections.size());
  }
  SeatNumber next = 0;
  for (size_t section = 0; section < manifest.sections.size(); ++section) {
    section_starts_.push_back(next);
    for (const api::Row& row : manifest.sections[section].rows) {
      const auto seats = static_cast<uint32_t>(row.seats.size());
      row_of_seat_.resize(next + seats, rows_.size());
      rows_.push_back({next, next + seats, static_cast<uint16_t>(section), row.tier});
      next += seats;
      totals_.total.free += seats;
      totals_.sections[section].free += seats;
      totals_.tiers[row.tier].free += seats;
    }
  }
  section_starts_.push_back(next);
  map_.seat_count = next;
  map_.states.resize((next + 3) / 4);
  for (const Row& row : rows_) list_stretches(row, true);

  for (const api::Pool& pool : manifest.pools) {
    tier_of_pool_.push_back(pool.tier);
    totals_.pools.push_back({.free = pool.capacity});
    totals_.total.free += pool.capacity;
    totals_.tiers[pool.tier].free += pool.capacity;
  }
}

bool Venue::has(const api::Places& places) const {
  const auto exists = [this](api::SeatRun run) { return run.first + run.count <= map_.seat_count; };
  return std::ranges::all_of(places.seats, exists) &&
         (places.standing.count == 0 || places.standing.pool < tier_of_pool_.size());
}

bool Venue::has_section_and_tier(const api::HoldBest& wish) const {
  return (!wish.section || *wish.section < totals_.sections.size()) &&
         (!wish.tier || *wish.tier < tiers_.size());
}

api::Money Venue::price(const api::Places& places) const {
  api::Money total = 0;
  for (const api::SeatRun run : places.seats) {
    for (SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
      total += tiers_[rows_[row_of_seat_[seat]].tier].price;
    }
  }
  const auto [pool, count] = places.standing;
  return count == 0 ? total : total + count * tiers_[tier_of_pool_[pool]].price;
}

bool Venue::has_seats(const api::HoldBest& wish) const {
  return std::ranges::any_of(rows_, [&](const Row& row) {
    return wish.section.value_or(row.section) == row.section &&
           wish.tier.value_or(row.tier) == row.tier;
  });
}

uint32_t Venue::free_seats(const api::HoldBest& wish) const {
  uint32_t free = 0;
  for (size_t tier = 0; tier < tiers_.size(); ++tier) {
    if (wish.tier.value_or(tier) != tier) continue;
    free += wish.section ? tiers_[tier].free_by_section[*wish.section] : tiers_[tier].free_seats;
  }
  return free;
}

std::pair<SeatNumber, SeatNumber> Venue::range_of(const api::HoldBest& wish) const {
  if (!wish.section) return {0, map_.seat_count};
  return {section_starts_[*wish.section], section_starts_[*wish.section + 1]};
}

std::optional<SeatNumber> Venue::best_adjacent(const api::HoldBest& wish) const {
  const auto [first, end] = range_of(wish);
  SeatNumber neat = end;
  SeatNumber stranding = end;
  for (size_t tier = 0; tier < tiers_.size(); ++tier) {
    if (wish.tier.value_or(tier) != tier) continue;
    for (uint32_t length = wish.count; length <= tiers_[tier].longest; ++length) {
      const auto& starts = tiers_[tier].stretches.at(length);
      const auto start = first == 0 ? starts.begin() : starts.lower_bound(first);
      SeatNumber& best = length == wish.count + 1U ? stranding : neat;
      if (start != starts.end()) best = std::min(best, *start);
    }
  }
  if (neat < end) return neat;
  if (stranding < end) return stranding;
  return std::nullopt;
}

api::SeatRuns Venue::lowest_free(const api::HoldBest& wish) const {
  api::SeatRuns seats;
  auto [seat, end] = range_of(wish);
  for (uint32_t found = 0; seat < end && found < wish.count; ++seat) {
    const uint16_t tier = rows_[row_of_seat_[seat]].tier;
    if (state(seat) != SeatState::kFree || wish.tier.value_or(tier) != tier) continue;
    api::append_run(seats, {seat, 1});
    ++found;
  }
  return seats;
}

void Venue::move(const api::Places& places, SeatState from, SeatState to) {
  for (const api::SeatRun run : places.seats) {
    for (SeatNumber seat = run.first; seat < run.first + run.count;) {
      const Row& row = rows_[row_of_seat_[seat]];
      const SeatNumber end = std::min(row.end, run.first + run.count);
      shift({&totals_.total, &totals_.sections[row.section], &totals_.tiers[row.tier]}, from, to,
            end - seat);
      list_stretches(row, false);
      for (; seat < end; ++seat) {
        TESSERA_CHECK(state(seat) == from);
        map_.states[seat / 4] ^= (static_cast<int>(from) ^ static_cast<int>(to)) << (seat % 4 * 2);
      }
      list_stretches(row, true);
    }
  }
  if (const auto [pool, count] = places.standing; count > 0) {
    shift({&totals_.total, &totals_.pools[pool], &totals_.tiers[tier_of_pool_[pool]]}, from, to,
          count);
  }
}

api::SeatMap Venue::seat_map() const {
  api::SeatMap map = map_;
  map.pools = totals_.pools;
  return map;
}

// Enters the row's free seats in its tier's lists and counts, or takes them out.
void Venue::list_stretches(const Row& row, bool listed) {
  Tier& tier = tiers_[row.tier];
  for (SeatNumber seat = row.first; seat < row.end; ++seat) {
    const SeatNumber start = seat;
    while (seat < row.end && state(seat) == SeatState::kFree) ++seat;
    const uint32_t length = seat - start;
    if (length == 0) continue;
    auto& starts = tier.stretches.at(std::min(length, kLong));
    if (listed) {
      starts.insert(start);
      tier.longest = std::max(tier.longest, std::min(length, kLong));
    } else {
      starts.erase(start);
    }
    tier.free_seats += listed ? length : -length;
    tier.free_by_section[row.section] += listed ? length : -length;
  }
}

}  // namespace tessera::check
