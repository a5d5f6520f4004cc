#include "tessera/tickets/results/caller_filter.h"

#include <algorithm>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

constexpr size_t kFirstBlocks = 16;
constexpr size_t kGrowth = 4;
// 4 MiB, which the apply thread can clear in a few milliseconds.
constexpr size_t kMaxBlocks = 128 * kKiB;

size_t block_of(uint64_t fingerprint, size_t blocks) { return (fingerprint >> 40) & (blocks - 1); }

}  // namespace

uint64_t fingerprint_of(const Uid& client, bool free_form) {
  return checksum_of({reinterpret_cast<const uint8_t*>(&client), sizeof client}, free_form ? 1 : 0)
      .value;
}

bool CallerFilter::may_know(uint64_t fingerprint) const {
  if (empty()) return blind_;
  const BloomBlock bits = BloomBlock::of(fingerprint);
  bool known = false;  // No early exit, so that the cache misses overlap.
  for (const Filter& filter : filters_)
    known |= filter[block_of(fingerprint, filter.size())].has(bits);
  return known;
}

void CallerFilter::prefetch(uint64_t fingerprint) const {
  for (const Filter& filter : filters_) {
    tessera::prefetch(&filter[block_of(fingerprint, filter.size())]);
  }
}

void CallerFilter::add(uint64_t fingerprint, Budget& budget) {
  if (empty()) {
    blind_ |= budget.bytes >= budget.max_bytes;
    if (blind_) return;
  }
  if (room_ <= 0 && budget.bytes < budget.max_bytes) grow(budget);
  --room_;
  Filter& filter = filters_.back();
  filter[block_of(fingerprint, filter.size())].add(BloomBlock::of(fingerprint));
}

void CallerFilter::grow(Budget& budget) {
  const size_t blocks =
      empty() ? kFirstBlocks : std::min(kGrowth * filters_.back().size(), kMaxBlocks);
  filters_.emplace_back(blocks);
  room_ = static_cast<int64_t>(blocks * BloomBlock::kFingerprints);
  budget.bytes += blocks * sizeof(BloomBlock);
}

void CallerFilter::clear(Budget& budget) {
  for (const Filter& filter : filters_) budget.bytes -= filter.size() * sizeof(BloomBlock);
  *this = {};
}

}  // namespace tessera::results
