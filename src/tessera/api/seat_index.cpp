#include "tessera/api/seat_index.h"

#include <algorithm>

#include "tessera/base/check.h"

namespace tessera::api {
namespace {

template <class Item>
std::optional<uint16_t> find_name(const std::vector<Item>& items, std::string_view name) {
  for (size_t i = 0; i < items.size(); ++i) {
    if (items[i].name == name) return i;
  }
  return std::nullopt;
}

// Shorter labels first, so that seats numbered 1, 2, ... 10, 11 need no sorting.
auto rank_of(std::string_view seat) { return std::pair(seat.size(), seat); }
auto rank_of(const SeatLabel& label) {
  return std::tuple(label.section, label.row, rank_of(label.seat));
}

}  // namespace

// Sorts the rows, then the seats within each row label: far fewer comparisons than one sort of all
// the seats, which every command line would wait for.
SeatIndex::SeatIndex(Manifest manifest, PastPrices past_prices)
    : manifest_(std::move(manifest)), past_prices_(std::move(past_prices)) {
  SeatNumber count = 0;
  for (const Section& section : manifest_.sections) {
    for (const Row& row : section.rows) {
      rows_.push_back({count, &section, &row});
      count += row.seats.size();
    }
  }
  const auto name_of = [](const RowStart& start) {
    return SeatLabel{start.section->name, start.row->label, {}};
  };
  std::vector<RowStart> sorted = rows_;
  std::ranges::sort(sorted, {}, name_of);

  by_label_.reserve(count);
  std::vector<std::pair<std::string_view, SeatNumber>> seats;
  for (size_t i = 0; i < sorted.size(); ++i) {
    SeatNumber number = sorted[i].first;
    for (const std::string& seat : sorted[i].row->seats) seats.emplace_back(seat, number++);
    if (i + 1 < sorted.size() && name_of(sorted[i + 1]) == name_of(sorted[i])) continue;
    const auto rank = [](const auto& seat) { return rank_of(seat.first); };
    if (!std::ranges::is_sorted(seats, {}, rank)) std::ranges::sort(seats, {}, rank);
    for (const auto& seat : seats) by_label_.push_back(seat.second);
    seats.clear();
  }
}

std::optional<SeatNumber> SeatIndex::at_or_after(const SeatLabel& label) const {
  const auto found = std::partition_point(by_label_.begin(), by_label_.end(), [&](SeatNumber seat) {
    return rank_of(label_of(seat)) < rank_of(label);
  });
  return found == by_label_.end() ? std::nullopt : std::optional(*found);
}

std::optional<SeatNumber> SeatIndex::find(const SeatLabel& label) const {
  const std::optional<SeatNumber> found = at_or_after(label);
  return found && label_of(*found) == label ? found : std::nullopt;
}

bool SeatIndex::has_row(std::string_view section, std::string_view row) const {
  const std::optional<SeatNumber> found = at_or_after({section, row, ""});
  return found && label_of(*found).section == section && label_of(*found).row == row;
}

std::optional<uint16_t> SeatIndex::find_section(std::string_view name) const {
  return find_name(manifest_.sections, name);
}

std::optional<uint16_t> SeatIndex::find_tier(std::string_view name) const {
  return find_name(manifest_.tiers, name);
}

std::optional<uint16_t> SeatIndex::find_pool(std::string_view name) const {
  return find_name(manifest_.pools, name);
}

SeatLabel SeatIndex::label_of(SeatNumber seat) const {
  const RowStart& start = row_of(seat);
  return {start.section->name, start.row->label, start.row->seats[seat - start.first]};
}

const SeatIndex::RowStart& SeatIndex::row_of(SeatNumber seat) const {
  TESSERA_CHECK(seat < seat_count());
  return *std::prev(std::partition_point(
      rows_.begin(), rows_.end(), [&](const RowStart& start) { return start.first <= seat; }));
}

}  // namespace tessera::api
