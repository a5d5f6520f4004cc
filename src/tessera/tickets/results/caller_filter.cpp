#include "tessera/tickets/results/caller_filter.h"

#include <algorithm>

#include "tessera/base/prefetch.h"

namespace tessera::results {
namespace {

// Sixteen bits each, for about one false hit in 800 from each full filter.
constexpr size_t kCallersPerBlock = 16;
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

CallerFilter::Block CallerFilter::bits_of(uint64_t fingerprint) {
  Block bits;
  for (size_t i = 0; i < bits.words.size(); ++i) bits.words[i] = 1U << (fingerprint >> 5 * i & 31);
  return bits;
}

bool CallerFilter::may_know(uint64_t event, uint64_t fingerprint) const {
  const auto found = events_.find(event);
  if (found == events_.end()) return missed_an_event_;
  const Block bits = bits_of(fingerprint);
  bool known = false;  // No early exit, so that the cache misses overlap.
  for (const Filter& filter : found->second.filters) {
    const Block& block = filter[block_of(fingerprint, filter.size())];
    uint32_t lacking = 0;
    for (size_t i = 0; i < bits.words.size(); ++i) lacking |= bits.words[i] & ~block.words[i];
    known |= lacking == 0;
  }
  return known;
}

void CallerFilter::prefetch(uint64_t event, uint64_t fingerprint) const {
  const auto found = events_.find(event);
  if (found == events_.end()) return;
  for (const Filter& filter : found->second.filters) {
    tessera::prefetch(&filter[block_of(fingerprint, filter.size())]);
  }
}

void CallerFilter::add(uint64_t event, uint64_t fingerprint) {
  if (!events_.contains(event)) {
    missed_an_event_ |= bytes_ >= max_bytes_;
    if (missed_an_event_) return;
  }
  Filters& filters = events_[event];
  if (filters.room <= 0 && bytes_ < max_bytes_) grow(filters);
  --filters.room;
  Filter& filter = filters.filters.back();
  Block& block = filter[block_of(fingerprint, filter.size())];
  const Block bits = bits_of(fingerprint);
  for (size_t i = 0; i < bits.words.size(); ++i) block.words[i] |= bits.words[i];
}

void CallerFilter::grow(Filters& event) {
  const size_t blocks = event.filters.empty()
                            ? kFirstBlocks
                            : std::min(kGrowth * event.filters.back().size(), kMaxBlocks);
  event.filters.emplace_back(blocks);
  event.room = static_cast<int64_t>(blocks * kCallersPerBlock);
  bytes_ += blocks * sizeof(Block);
}

void CallerFilter::drop_event(uint64_t event) {
  const auto dropped = events_.extract(event);
  if (!dropped) return;
  for (const Filter& filter : dropped.mapped().filters) bytes_ -= filter.size() * sizeof(Block);
}

}  // namespace tessera::results
