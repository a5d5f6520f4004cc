#include "tessera/tickets/api/seat_index.h"

#include <algorithm>
#include <charconv>
#include <numeric>
#include <stdexcept>
#include <unordered_map>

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

uint32_t hash_of(std::string_view section, std::string_view row) {
  const std::hash<std::string_view> hash;
  return hash(section) * 31 + hash(row);
}

// Whether all that it refers to is there. Validating its labels too would double the work.
bool is_whole(const Manifest& manifest) {
  const auto has_tier = [&](const auto& item) { return item.tier < manifest.tiers.size(); };
  uint64_t seats = 0;
  for (const Section& section : manifest.sections) {
    for (const Row& row : section.rows) {
      if (row.seats.empty() || !has_tier(row)) return false;
      seats += row.seats.size();
    }
  }
  for (const Channel& channel : manifest.channels) {
    for (const SeatRun run : channel.seats) {
      if (run.count == 0 || uint64_t{run.first} + run.count > seats) return false;
    }
    for (const Share share : channel.standing) {
      if (share.pool >= manifest.pools.size()) return false;
    }
  }
  return seats <= kMaxSeats && manifest.decimals <= kMaxDecimals &&
         std::ranges::all_of(manifest.pools, has_tier);
}

// With what the allocator keeps beside it.
template <class T>
size_t bytes_in(const std::vector<T>& items) {
  return items.empty() ? 0 : items.capacity() * sizeof(T) + 16;
}

}  // namespace

SeatIndex index_of(const PackedManifest& packed) {
  std::optional<Manifest> manifest = unpack(packed.bytes);
  if (!manifest || !is_whole(*manifest))
    throw std::runtime_error("the event's manifest cannot be read");
  return SeatIndex(std::move(*manifest), packed.past_prices);
}

size_t SeatIndex::bytes() const {
  size_t bytes = sizeof *this + bytes_in(rows_) + bytes_in(signposts_) + bytes_in(by_label_) +
                 bytes_in(named_rows_) + bytes_in(past_prices_) + bytes_in(manifest_.sections) +
                 bytes_in(manifest_.tiers) + bytes_in(manifest_.pools);
  for (const Section& section : manifest_.sections) {
    bytes += bytes_in(section.rows);
    for (const Row& row : section.rows) bytes += bytes_in(row.seats);
  }
  for (const std::vector<Money>& prices : past_prices_) bytes += bytes_in(prices);
  for (const Channel& channel : manifest_.channels)
    bytes += sizeof channel + channel.seats.capacity() * sizeof(SeatRun);
  return bytes;
}

SeatIndex::SeatIndex(Manifest manifest, PastPrices past_prices)
    : manifest_(std::move(manifest)), past_prices_(std::move(past_prices)) {
  list_rows();
  name_rows();
}

void SeatIndex::list_rows() {
  std::unordered_map<std::string_view, const std::string*> labels;
  std::span<const std::string> seats;
  SeatNumber count = 0;
  for (Section& section : manifest_.sections) {
    section.rows.shrink_to_fit();
    for (Row& row : section.rows) {
      row.seats.shrink_to_fit();
      if (!std::ranges::equal(seats, row.seats)) seats = row.seats;
      const std::string* label = labels.try_emplace(row.label, &row.label).first->second;
      rows_.push_back({count, row.tier, &section.name, label, seats});
      count += seats.size();
      signposts_.resize((count + kSeatsPerSignpost - 1) / kSeatsPerSignpost, rows_.size() - 1);
    }
  }
  rows_.shrink_to_fit();
  by_label_.reserve(count);
}

// Sorts the rows, then the seats within each row label: far fewer comparisons than one sort of all
// the seats, which every command line would wait for.
void SeatIndex::name_rows() {
  const auto name_of = [this](uint32_t row) {
    return SeatLabel{*rows_[row].section, *rows_[row].label, {}};
  };
  std::vector<uint32_t> sorted(rows_.size());
  std::iota(sorted.begin(), sorted.end(), 0);
  std::ranges::sort(sorted, {}, name_of);

  named_rows_.resize(rows_.size() + rows_.size() / 3 + 1);
  std::vector<std::pair<std::string_view, SeatNumber>> seats;
  for (size_t i = 0; i < sorted.size(); ++i) {
    SeatNumber number = rows_[sorted[i]].first;
    for (const std::string& seat : rows_[sorted[i]].seats) seats.emplace_back(seat, number++);
    const SeatLabel name = name_of(sorted[i]);
    if (i + 1 < sorted.size() && name_of(sorted[i + 1]) == name) continue;
    const auto rank = [](const auto& seat) { return rank_of(seat.first); };
    if (!std::ranges::is_sorted(seats, {}, rank)) std::ranges::sort(seats, {}, rank);
    const uint32_t begin = by_label_.size();
    for (const auto& seat : seats) by_label_.push_back(seat.second);
    seats.clear();
    const uint32_t hash = hash_of(name.section, name.row);
    size_t place = hash % named_rows_.size();
    while (named_rows_[place].end != 0) place = (place + 1) % named_rows_.size();
    named_rows_[place] = {hash, sorted[i], begin, static_cast<uint32_t>(by_label_.size())};
  }
}

const SeatIndex::NamedRow* SeatIndex::find_row(std::string_view section,
                                               std::string_view row) const {
  const uint32_t hash = hash_of(section, row);
  for (size_t place = hash;; ++place) {
    const NamedRow& named = named_rows_[place %= named_rows_.size()];
    if (named.end == 0) return nullptr;
    if (named.hash == hash && *rows_[named.row].section == section &&
        *rows_[named.row].label == row)
      return &named;
  }
}

std::optional<SeatNumber> SeatIndex::find(const SeatLabel& label) const {
  const NamedRow* named = find_row(label.section, label.row);
  if (named == nullptr) return std::nullopt;
  // Most rows count from 1, and each step of a search would miss the cache.
  const RowStart& row = rows_[named->row];
  size_t place = 0;
  std::from_chars(label.seat.begin(), label.seat.end(), place);
  if (place - 1 < row.seats.size() && row.seats[place - 1] == label.seat)
    return row.first + place - 1;
  const auto seats = std::span(by_label_).subspan(named->begin, named->end - named->begin);
  const auto rank = [&](SeatNumber seat) { return rank_of(label_of(seat).seat); };
  const auto found = std::ranges::lower_bound(seats, rank_of(label.seat), {}, rank);
  if (found == seats.end() || rank(*found) != rank_of(label.seat)) return std::nullopt;
  return *found;
}

bool SeatIndex::has_row(std::string_view section, std::string_view row) const {
  return find_row(section, row) != nullptr;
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
  return {*start.section, *start.label, start.seats[seat - start.first]};
}

const SeatIndex::RowStart& SeatIndex::row_of(SeatNumber seat) const {
  if (seat >= seat_count()) throw std::out_of_range("a seat is not in the event's manifest");
  size_t row = signposts_[seat / kSeatsPerSignpost];
  while (row + 1 < rows_.size() && rows_[row + 1].first <= seat) ++row;
  return rows_[row];
}

}  // namespace tessera::api
