#include "tessera/api/seat_index.h"

#include <algorithm>
#include <numeric>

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

}  // namespace

SeatIndex::SeatIndex(Manifest manifest) : manifest_(std::move(manifest)) {
  std::vector<SeatLabel> labels;
  for (const Section& section : manifest_.sections) {
    for (const Row& row : section.rows) {
      rows_.push_back({static_cast<SeatNumber>(labels.size()), &section, &row});
      for (const std::string& seat : row.seats) labels.push_back({section.name, row.label, seat});
    }
  }
  by_label_.resize(labels.size());
  std::iota(by_label_.begin(), by_label_.end(), 0);
  std::sort(by_label_.begin(), by_label_.end(),
            [&](SeatNumber a, SeatNumber b) { return labels[a] < labels[b]; });
}

std::optional<SeatNumber> SeatIndex::find(const SeatLabel& label) const {
  const auto found = std::partition_point(by_label_.begin(), by_label_.end(),
                                          [&](SeatNumber seat) { return label_of(seat) < label; });
  if (found == by_label_.end() || label_of(*found) != label) return std::nullopt;
  return *found;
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

const Tier& SeatIndex::tier_of(SeatNumber seat) const {
  return manifest_.tiers[row_of(seat).row->tier];
}

const SeatIndex::RowStart& SeatIndex::row_of(SeatNumber seat) const {
  TESSERA_CHECK(seat < seat_count());
  return *std::prev(std::partition_point(
      rows_.begin(), rows_.end(), [&](const RowStart& start) { return start.first <= seat; }));
}

}  // namespace tessera::api
