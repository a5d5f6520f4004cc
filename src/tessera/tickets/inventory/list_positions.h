#pragma once

#include <vector>

#include "tessera/tickets/inventory/list_queue.h"

namespace tessera::inventory {

// Counts a list's waiting entries by rank, to tell each its position. Those from the draw are
// counted by the first bits of their lots, and later ones have a bit each.
class ListPositions {
 public:
  [[nodiscard]] uint32_t waiting() const { return drawn_ + late_; }
  // For a waiting entry's rank. As in api::ListEntry.
  [[nodiscard]] uint32_t position_of(Rank rank) const;

  // Late ranks must come in turn.
  void add(Rank rank);
  void remove(Rank rank);

 private:
  static constexpr uint64_t kWordsPerBlock = 64;
  static constexpr uint64_t kRanksPerBlock = 64 * kWordsPerBlock;

  static size_t prefix_of(Rank lot) { return lot >> (api::kLotBits - api::kPositionBits); }

  uint32_t drawn_ = 0;
  uint32_t late_ = 0;
  std::vector<uint32_t> by_prefix_;  // Empty until an entry joins the draw.
  std::vector<uint64_t> late_bits_;
  std::vector<uint32_t> by_block_;  // Of those bits.
  Rank newest_ = 0;
};

}  // namespace tessera::inventory
