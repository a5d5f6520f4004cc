#include "tessera/tickets/inventory/list_positions.h"

#include <bit>
#include <numeric>

namespace tessera::inventory {

uint32_t ListPositions::position_of(Rank rank) const {
  const auto sum = [](const std::vector<uint32_t>& counts, size_t end) {
    return std::reduce(counts.data(), counts.data() + end);
  };
  if (rank < kFirstLateRank) return sum(by_prefix_, prefix_of(rank) + 1);
  if (rank == newest_) return waiting();  // Each late join asks this.
  const uint64_t late = rank - kFirstLateRank;
  const uint64_t block = late / kRanksPerBlock;
  uint32_t position = drawn_ + sum(by_block_, block);
  for (uint64_t word = block * kWordsPerBlock; word < late / 64; ++word)
    position += std::popcount(late_bits_[word]);
  return position + std::popcount(late_bits_[late / 64] << (63 - late % 64));
}

void ListPositions::add(Rank rank) {
  newest_ = rank;
  if (rank < kFirstLateRank) {
    by_prefix_.resize(size_t{1} << api::kPositionBits);
    ++by_prefix_[prefix_of(rank)];
    ++drawn_;
    return;
  }
  const uint64_t late = rank - kFirstLateRank;
  if (late % 64 == 0) late_bits_.push_back(0);
  if (late % kRanksPerBlock == 0) by_block_.push_back(0);
  late_bits_.back() |= uint64_t{1} << (late % 64);
  ++by_block_.back();
  ++late_;
}

void ListPositions::remove(Rank rank) {
  if (rank < kFirstLateRank) {
    --by_prefix_[prefix_of(rank)];
    --drawn_;
    return;
  }
  const uint64_t late = rank - kFirstLateRank;
  late_bits_[late / 64] ^= uint64_t{1} << (late % 64);
  --by_block_[late / kRanksPerBlock];
  --late_;
}

}  // namespace tessera::inventory
