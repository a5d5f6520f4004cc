#include "tessera/tickets/inventory/same_seats.h"

#include <bit>

namespace tessera::inventory {
namespace {

class SameSeats {
 public:
  SameSeats(const Layout& layout, std::span<const FreeSeats*> dates, const api::Best& wanted)
      : layout_(layout), dates_(dates), party_(wanted.count), filter_{wanted.section, wanted.tier} {
    // The fullest date mostly rules a strip out by itself.
    std::ranges::sort(dates, {}, &FreeSeats::count);
  }

  [[nodiscard]] bool suits(const Strip& strip) const {
    return filter_.tier.value_or(strip.tier) == strip.tier &&
           layout_.parts[filter_.section.value_or(strip.section)].first ==
               layout_.parts[strip.section].first;
  }

  // These two are as in FreeSeats.
  [[nodiscard]] std::optional<api::SeatNumber> best() const {
    api::SeatRun stretch;
    std::optional<api::SeatNumber> stranding;  // The first that would leave a single seat.
    scan(party_, [&](api::SeatNumber seat, bool adjoins_previous) {
      if (!adjoins_previous || seat != stretch.first + stretch.count) {
        if (stretch.count == party_) return false;
        if (stretch.count == party_ + 1 && !stranding) stranding = stretch.first;
        stretch = {seat, 0};
      }
      return ++stretch.count < party_ + 2;
    });
    const bool last_wins = stretch.count >= party_ && (stretch.count != party_ + 1 || !stranding);
    return last_wins ? stretch.first : stranding;
  }

  [[nodiscard]] api::SeatRuns lowest() const {
    api::SeatRuns seats;
    uint32_t left = party_;
    scan(1, [&](api::SeatNumber seat, bool /*adjoins_previous*/) {
      append_run(seats, {seat, 1});
      return --left > 0;
    });
    return seats;
  }

 private:
  // Visits the seats that are free on all dates, from where each first has `room`, while `visit`
  // returns true. No index could serve every choice of dates, but one word has up to 64 seats.
  template <class Visit>
  void scan(uint32_t room, Visit visit) const {
    size_t at = 0;
    for (const FreeSeats* date : dates_)
      at = std::max<size_t>(at, date->first_room_for(room, filter_).value_or(UINT32_MAX));
    for (; at < layout_.strips.size(); ++at) {
      uint64_t free = ~uint64_t{0};
      for (auto date = dates_.begin(); free != 0 && date != dates_.end(); ++date)
        free &= (*date)->bits(at);
      const Strip& strip = layout_.strips[at];
      if (free == 0 || !suits(strip)) continue;
      for (; free != 0; free &= free - 1) {
        const int offset = std::countr_zero(free);
        if (!visit(strip.first + offset, (strip.joins >> offset & 1) != 0)) return;
      }
    }
  }

  const Layout& layout_;
  std::span<const FreeSeats*> dates_;
  uint32_t party_;
  FreeSeats::Filter filter_;
};

}  // namespace

api::Status find_same_seats(const Layout& layout, std::span<const FreeSeats*> dates,
                            const api::Best& wanted, api::SeatRuns& seats) {
  const SameSeats search(layout, dates, wanted);
  if (const std::optional<api::SeatNumber> first = search.best()) {
    seats = {{*first, wanted.count}};
    return api::Status::kOk;
  }
  seats = search.lowest();
  if (count_of(seats) == wanted.count)
    return wanted.allow_split ? api::Status::kOk : api::Status::kNoAdjacent;
  const auto suits = [&search](const Strip& strip) { return search.suits(strip); };
  return std::ranges::any_of(layout.strips, suits) ? api::Status::kSoldOut : api::Status::kNoSeats;
}

}  // namespace tessera::inventory
