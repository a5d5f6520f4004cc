#include "tessera/tools/check/venue.h"

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::check {
namespace {

using api::SeatNumber;
using api::SeatState;

constexpr std::array kCounts{&api::Counts::free, &api::Counts::held, &api::Counts::sold,
                             &api::Counts::blocked};

uint32_t& count_in(api::Counts& counts, SeatState state) {
  return counts.*kCounts.at(static_cast<size_t>(state));
}

}  // namespace

void Venue::grow(const api::Manifest& manifest) {
  totals_.sections.resize(manifest.sections.size());
  totals_.tiers.resize(manifest.tiers.size());
  for (size_t number = sections_.size(); number < manifest.sections.size(); ++number) {
    const api::Section& section = manifest.sections[number];
    const auto named = std::ranges::find(manifest.sections, section.name, &api::Section::name);
    const auto start = static_cast<SeatNumber>(seats_.size());
    sections_.push_back({start, start, static_cast<uint16_t>(named - manifest.sections.begin())});
    for (const api::Row& row : section.rows) {
      const auto count = static_cast<uint32_t>(row.seats.size());
      const SeatNumber first = std::exchange(sections_.back().end, sections_.back().end + count);
      seats_.resize(first + count, {static_cast<uint32_t>(rows_.size())});
      rows_.push_back({first, first + count, static_cast<uint16_t>(number), row.tier});
      for (api::Counts* counts :
           {&totals_.total, &totals_.sections[number], &totals_.tiers[row.tier]})
        counts->free += count;
      list_stretches(rows_.back(), true);
    }
  }

  totals_.pools.resize(manifest.pools.size());
  pools_.resize(manifest.pools.size());
  for (size_t number = 0; number < pools_.size(); ++number) {
    pools_[number].tier = manifest.pools[number].tier;
    change(number, [&](Pool& pool) {
      pool.untaken[0] += manifest.pools[number].capacity - pool.capacity;
      pool.capacity = manifest.pools[number].capacity;
    });
  }
}

bool Venue::has(const api::Places& places) const {
  const auto exists = [this](api::SeatRun run) { return run.first + run.count <= seats_.size(); };
  return std::ranges::all_of(places.seats, exists) &&
         (places.standing.count == 0 || places.standing.pool < pools_.size());
}

bool Venue::has_section_and_tier(const api::HoldBest& wish) const {
  return (!wish.section || *wish.section < sections_.size()) &&
         (!wish.tier || *wish.tier < totals_.tiers.size());
}

api::Money Venue::price(const api::Places& places, const std::vector<api::Money>& prices) const {
  api::Money total = 0;
  for (const api::SeatRun run : places.seats) {
    for (SeatNumber seat = run.first; seat < run.first + run.count; ++seat) {
      total += prices[rows_[seats_[seat].row].tier];
    }
  }
  const auto [pool, count] = places.standing;
  return count == 0 ? total : total + count * prices[pools_[pool].tier];
}

bool Venue::suits(const Row& row, const api::HoldBest& wish) const {
  return wish.tier.value_or(row.tier) == row.tier &&
         (!wish.section || sections_[*wish.section].named_as == sections_[row.section].named_as);
}

bool Venue::has_seats(const api::HoldBest& wish) const {
  return std::ranges::any_of(rows_, [&](const Row& row) { return suits(row, wish); });
}

template <class Visit>
void Venue::for_each_offer(const api::HoldBest& wish, ChannelNumber channel, Visit visit) const {
  for (const auto& [key, offer] : offers_) {
    if (key.first == channel && wish.tier.value_or(key.second) == key.second) visit(offer);
  }
}

uint32_t Venue::free_seats(const api::HoldBest& wish, ChannelNumber channel) const {
  uint32_t free = 0;
  for_each_offer(wish, channel, [&](const Offer& offer) {
    if (!wish.section) {
      free += offer.seats;
    } else if (const size_t name = sections_[*wish.section].named_as;
               name < offer.by_section.size()) {
      free += offer.by_section[name];
    }
  });
  return free;
}

uint32_t Venue::held_seats(const api::HoldBest& wish) const {
  uint32_t held = 0;
  if (!wish.section && !wish.tier) {
    for (const api::Counts& pool : totals_.pools) held += pool.held;
    return totals_.total.held - held;
  }
  for (const Row& row : rows_) held += suits(row, wish) ? row.held : 0;
  return held;
}

bool Venue::is_among_unsold(SeatNumber seat, uint32_t count) const {
  const Row& row = rows_[seats_[seat].row];
  uint32_t unsold = 0;  // So many end at `last`.
  for (SeatNumber last = row.first; last < std::min(row.end, seat + count); ++last) {
    const bool is_unsold = seats_[last].claim == SeatState::kHeld || seats_[last].free_in(0);
    unsold = is_unsold ? unsold + 1 : 0;
    if (last >= seat && unsold >= count) return true;
  }
  return false;
}

std::optional<SeatNumber> Venue::best_adjacent(const api::HoldBest& wish,
                                               ChannelNumber channel) const {
  std::optional<SeatNumber> neat;
  std::optional<SeatNumber> stranding;
  const auto search = [&](SeatNumber first, SeatNumber end) {
    for_each_offer(wish, channel, [&](const Offer& offer) {
      for (uint32_t length = wish.count; length <= offer.longest; ++length) {
        const auto& starts = offer.stretches.at(length);
        const auto start = first == 0 ? starts.begin() : starts.lower_bound(first);
        std::optional<SeatNumber>& best = length == wish.count + 1U ? stranding : neat;
        if (start != starts.end() && *start < std::min(end, best.value_or(end))) best = *start;
      }
    });
  };
  if (!wish.section) {
    search(0, seats_.size());
  } else {
    for (const Section& part : sections_) {
      if (part.named_as == sections_[*wish.section].named_as) search(part.first, part.end);
    }
  }
  return neat ? neat : stranding;
}

api::SeatRuns Venue::lowest_free(const api::HoldBest& wish, ChannelNumber channel) const {
  api::SeatRuns seats;
  for (uint32_t seat = 0, found = 0; seat < seats_.size() && found < wish.count; ++seat) {
    if (!seats_[seat].free_in(channel) || !suits(rows_[seats_[seat].row], wish)) continue;
    api::append_run(seats, {seat, 1});
    ++found;
  }
  return seats;
}

SeatNumber Venue::next_row_for(const api::HoldBest& wish, ChannelNumber channel,
                               SeatNumber from) const {
  SeatNumber next = UINT32_MAX;
  for_each_offer(wish, channel, [&](const Offer& offer) {
    for (uint32_t length = wish.count; length <= offer.longest; ++length) {
      const auto start = offer.stretches.at(length).lower_bound(from);
      if (start != offer.stretches.at(length).end()) next = std::min(next, *start);
    }
  });
  return next == UINT32_MAX ? next : rows_[seats_[next].row].first;
}

api::Result Venue::best_of_all(const std::vector<Outlet>& outlets, const api::HoldBest& wish,
                               SeatNumber end) {
  const Venue& any = *outlets.front().venue;
  const auto is_wanted = [&](SeatNumber seat) {
    return any.suits(any.rows_[any.seats_[seat].row], wish);
  };
  const auto is_free = [&](SeatNumber seat) {
    return is_wanted(seat) && std::ranges::all_of(outlets, [seat](Outlet at) {
             return at.venue->seats_[seat].free_in(at.channel);
           });
  };
  std::optional<SeatNumber> stranding;
  for (SeatNumber seat = 0; seat < end;) {
    for (const auto [venue, channel] : outlets) seat = venue->next_row_for(wish, channel, seat);
    if (seat >= end) break;
    const SeatNumber row_end = any.rows_[any.seats_[seat].row].end;
    for (; seat < row_end; seat = std::min(seat + 1, row_end)) {
      const SeatNumber start = seat;
      while (seat < row_end && is_free(seat)) ++seat;
      if (seat - start < wish.count) continue;
      if (seat - start != wish.count + 1U) return api::Held{.places = {{{start, wish.count}}}};
      stranding = stranding.value_or(start);
    }
  }
  if (stranding) return api::Held{.places = {{{*stranding, wish.count}}}};
  bool has_seats = false;
  api::SeatRuns lowest;
  for (SeatNumber seat = 0, found = 0; seat < end; ++seat) {
    has_seats |= is_wanted(seat);
    if (!is_free(seat)) continue;
    api::append_run(lowest, {seat, 1});
    if (++found == wish.count)
      return wish.allow_split ? api::Result(api::Held{.places = {lowest}})
                              : api::Status::kNoAdjacent;
  }
  return has_seats ? api::Status::kSoldOut : api::Status::kNoSeats;
}

void Venue::change(const api::SeatRuns& runs, const std::function<void(Seat&)>& edit) {
  for (const api::SeatRun run : runs) {
    for (SeatNumber seat = run.first; seat < run.first + run.count;) {
      Row& row = rows_[seats_[seat].row];
      list_stretches(row, false);
      for (; seat < std::min(row.end, run.first + run.count); ++seat) {
        const SeatState before = seats_[seat].seen_by(0);
        edit(seats_[seat]);
        row.held -= before == SeatState::kHeld ? 1 : 0;
        row.held += seats_[seat].claim == SeatState::kHeld ? 1 : 0;
        for (api::Counts* counts :
             {&totals_.total, &totals_.sections[row.section], &totals_.tiers[row.tier]}) {
          --count_in(*counts, before);
          ++count_in(*counts, seats_[seat].seen_by(0));
        }
      }
      list_stretches(row, true);
    }
  }
}

void Venue::change(uint16_t pool, const std::function<void(Pool&)>& edit) {
  edit(pools_[pool]);
  const api::Counts before = std::exchange(totals_.pools[pool], pools_[pool].seen_by(0));
  for (api::Counts* counts : {&totals_.total, &totals_.tiers[pools_[pool].tier]}) {
    for (const auto count : kCounts) counts->*count += totals_.pools[pool].*count - before.*count;
  }
}

void Venue::claim(const api::Places& places, ChannelNumber channel, SeatState from, SeatState to) {
  change(places.seats, [&](Seat& seat) { TESSERA_CHECK(std::exchange(seat.claim, to) == from); });
  if (places.standing.count == 0) return;
  change(places.standing.pool, [&](Pool& pool) {
    const auto count_for = [&](SeatState state) -> uint32_t& {
      return state == SeatState::kFree   ? pool.untaken[channel]
             : state == SeatState::kHeld ? pool.held
                                         : pool.sold;
    };
    count_for(from) -= places.standing.count;
    count_for(to) += places.standing.count;
  });
}

api::SeatMap Venue::seat_map(ChannelNumber asker) const {
  api::SeatMap map{.seat_count = static_cast<uint32_t>(seats_.size()),
                   .states = Bytes((seats_.size() + 3) / 4)};
  for (SeatNumber seat = 0; seat < map.seat_count; ++seat) {
    map.states[seat / 4] |= static_cast<int>(seats_[seat].seen_by(asker)) << (seat % 4 * 2);
  }
  for (const Pool& pool : pools_) map.pools.push_back(pool.seen_by(asker));
  return map;
}

// Enters the row's free seats in their offers, or takes them out.
void Venue::list_stretches(const Row& row, bool listed) {
  for (SeatNumber seat = row.first; seat < row.end;) {
    const SeatNumber start = seat;
    const ChannelNumber channel = seats_[start].channel;
    while (seat < row.end && seats_[seat].free_in(channel)) ++seat;
    const uint32_t length = seat - start;
    if (length == 0) {
      ++seat;
      continue;
    }
    Offer& offer = offers_[{channel, row.tier}];
    auto& starts = offer.stretches.at(std::min(length, kLong));
    if (listed) {
      starts.insert(start);
      offer.longest = std::max(offer.longest, std::min(length, kLong));
    } else {
      starts.erase(start);
    }
    offer.by_section.resize(sections_.size());
    offer.seats += listed ? length : -length;
    offer.by_section[sections_[row.section].named_as] += listed ? length : -length;
  }
}

}  // namespace tessera::check
