#include "tessera/tickets/inventory/free_seats.h"

#include <bit>

#include "tessera/base/prefetch.h"

namespace tessera::inventory {

static_assert(api::kMaxParty + 2 <= kStripSeats);

FreeSeats::FreeSeats(const Layout& layout, bool free)
    : layout_(&layout), count_(free ? layout.seat_count : 0), parties_(layout.strips.size()) {
  free_.reserve(layout.strips.size());
  for (const Strip& strip : layout.strips) free_.push_back(free ? bits_of(0, strip.count) : 0);
  for (uint32_t strip = 0; strip < free_.size(); ++strip) index(strip);
}

// Whether the strip carries on a row from the one before, which is then full.
bool FreeSeats::continues(uint32_t strip) const {
  return strip < free_.size() && (layout_->strips[strip].joins & 1) != 0;
}

template <class Visit>
void FreeSeats::for_each_stretch(uint32_t strip, Visit visit) const {
  const Strip& shape = layout_->strips[strip];
  const uint64_t free = free_[strip];
  const uint64_t carry = (shape.joins & 1) != 0 ? free_[strip - 1] >> (kStripSeats - 1) : 0;
  const uint64_t linked = free & (free << 1 | carry) & shape.joins;
  for (uint64_t starts = free & ~linked; starts != 0; starts &= starts - 1) {
    const uint32_t offset = std::countr_zero(starts);
    uint32_t length = 1 + std::countr_one(linked >> offset >> 1);
    if (offset + length == kStripSeats && continues(strip + 1)) {
      length += std::countr_one(free_[strip + 1] & layout_->strips[strip + 1].joins);
    }
    if (!visit(api::SeatRun{shape.first + offset, std::min(length, kStripSeats)})) return;
  }
}

uint64_t FreeSeats::lengths_in(uint32_t strip) const {
  uint64_t lengths = 0;
  for_each_stretch(strip, [&](api::SeatRun stretch) {
    lengths |= PartyIndex::length_bit(stretch.count);
    return true;
  });
  return lengths;
}

void FreeSeats::index(uint32_t strip) {
  const uint64_t lengths = lengths_in(strip);
  parties_.set(strip, lengths);
  if (trees_) index_in_trees(strip, lengths);
}

[[gnu::noinline]] void FreeSeats::index_in_trees(uint32_t strip, uint64_t lengths) const {
  trees_->in_order.set(strip, lengths);
  if (trees_->by_tier) trees_->by_tier->set(layout_->strips[strip].tier_rank, lengths);
}

const FreeSeats::Trees& FreeSeats::trees() const {
  if (trees_) return *trees_;
  trees_ = std::make_unique<Trees>(Trees{MaskTree(free_.size())});
  if (has_tiers()) trees_->by_tier.emplace(free_.size());
  for (uint32_t strip = 0; strip < free_.size(); ++strip) index_in_trees(strip, lengths_in(strip));
  return *trees_;
}

void FreeSeats::flip(uint32_t strip, api::SeatRun piece) {
  const Strip& shape = layout_->strips[strip];
  const uint64_t bits = bits_of(piece.first - shape.first, piece.count);
  free_[strip] ^= bits;
  count_ = (free_[strip] & bits) != 0 ? count_ + piece.count : count_ - piece.count;
  index(strip);
  if ((shape.joins & 1) != 0) [[unlikely]]
    index(strip - 1);
  if (shape.count == kStripSeats && continues(strip + 1)) [[unlikely]]
    index(strip + 1);
}

template <class Visit>
bool FreeSeats::any_range(Filter filter, Visit visit) const {
  uint16_t part = filter.section ? layout_->parts[*filter.section].first : 0;
  do {
    const uint32_t begin = filter.section ? layout_->section_starts[part] : 0;
    const uint32_t end = filter.section ? layout_->section_starts[part + 1] : free_.size();
    if (visit(filter.tier && has_tiers() ? range_in_tier(begin, end, *filter.tier)
                                         : Range{false, begin, end}))
      return true;
  } while (filter.section && (part = layout_->parts[part].next) != 0);
  return false;
}

FreeSeats::Range FreeSeats::range_in_tier(uint32_t begin, uint32_t end, uint16_t tier) const {
  const auto rank_of = [&](uint32_t bound) -> uint32_t {
    const auto before = [&](uint32_t strip) {
      return std::pair(layout_->strips[strip].tier, strip) < std::pair(tier, bound);
    };
    return std::partition_point(layout_->by_tier.begin(), layout_->by_tier.end(), before) -
           layout_->by_tier.begin();
  };
  return {true, rank_of(begin), rank_of(end)};
}

bool FreeSeats::has_seats(Filter filter) const {
  return any_range(filter, [](Range range) { return range.begin < range.end; });
}

std::optional<uint32_t> FreeSeats::next_strip(Range& range, uint64_t lengths) const {
  const Trees& both = trees();
  const MaskTree& tree = range.by_tier && both.by_tier ? *both.by_tier : both.in_order;
  const uint32_t at = tree.find(range.begin, range.end, lengths);
  if (at == range.end) return std::nullopt;
  range.begin = at + 1;
  return range.by_tier ? layout_->by_tier[at] : at;
}

[[gnu::noinline]] std::optional<uint32_t> FreeSeats::first_strip(uint64_t lengths,
                                                                 Filter filter) const {
  std::optional<uint32_t> strip;
  any_range(filter, [&](Range range) { return (strip = next_strip(range, lengths)).has_value(); });
  return strip;
}

std::optional<api::SeatNumber> FreeSeats::best(uint32_t count, Filter filter) const {
  const bool is_common = !filter.section && !filter.tier && count <= PartyIndex::kMostParty;
  for (size_t choice = 0; choice < 2; ++choice) {
    const uint64_t lengths = PartyIndex::choices_of(count)[choice];
    const std::optional<uint32_t> strip =
        is_common ? parties_.first(count, choice) : first_strip(lengths, filter);
    if (!strip) continue;
    api::SeatNumber first = 0;
    for_each_stretch(*strip, [&](api::SeatRun stretch) {
      first = stretch.first;
      return (PartyIndex::length_bit(stretch.count) & lengths) == 0;
    });
    return first;
  }
  return std::nullopt;
}

std::optional<uint32_t> FreeSeats::first_room_for(uint32_t count, Filter filter) const {
  return first_strip(PartyIndex::at_least(count), filter);
}

api::SeatRuns FreeSeats::lowest(uint32_t count, Filter filter) const {
  api::SeatRuns seats;
  any_range(filter, [&](Range range) {
    while (count > 0) {
      const std::optional<uint32_t> strip = next_strip(range, PartyIndex::at_least(1));
      if (!strip) break;
      for_each_stretch(*strip, [&](api::SeatRun stretch) {
        stretch.count = std::min(stretch.count, count);
        append_run(seats, stretch);
        count -= stretch.count;
        return count > 0;
      });
    }
    return count == 0;
  });
  return seats;
}

std::optional<uint32_t> FreeSeats::guess_strip(uint32_t count) const {
  if (count - 1 >= PartyIndex::kMostParty) return std::nullopt;
  const std::optional<uint32_t> strip = parties_.first(count, 0);
  return strip ? strip : parties_.first(count, 1);
}

void FreeSeats::prefetch_flip(uint32_t strip) const {
  prefetch(&free_[strip]);
  parties_.prefetch_set(strip);
  if (!trees_) return;
  trees_->in_order.prefetch_set(strip);
  if (trees_->by_tier) trees_->by_tier->prefetch_set(layout_->strips[strip].tier_rank);
}

}  // namespace tessera::inventory
