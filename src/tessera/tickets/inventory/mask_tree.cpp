#include "tessera/tickets/inventory/mask_tree.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <bit>

#include "tessera/base/prefetch.h"

namespace tessera::inventory {

MaskTree::MaskTree(uint32_t size) {
  uint32_t total = 0;
  do {
    size = (size + kFanOut - 1) / kFanOut;
    level_starts_.push_back(total);
    total += size;
  } while (size > 1);
  nodes_.resize(total);
}

void MaskTree::set(uint32_t at, uint64_t mask) {
  // It could stop at the first mask that stays the same, but no processor predicts where that is.
  for (const uint32_t start : level_starts_) {
    auto& masks = nodes_[start + at / kFanOut].masks;
    masks[at % kFanOut] = mask;
#pragma GCC unroll 8
    for (const uint64_t sibling : masks) mask |= sibling;
    at /= kFanOut;
  }
  root_ = mask;
}

uint32_t MaskTree::matches(size_t level, uint32_t node, uint64_t wanted) const {
  const auto& masks = nodes_[level_starts_[level] + node].masks;
#ifdef __SSE2__
  const __m128i bits = _mm_set1_epi64x(static_cast<int64_t>(wanted));
  const auto* pairs = reinterpret_cast<const __m128i*>(masks.data());
  // Packing saturates, so it halves each mask's width and keeps whether it is zero.
  const __m128i eight = _mm_packs_epi32(_mm_packs_epi32(pairs[0] & bits, pairs[1] & bits),
                                        _mm_packs_epi32(pairs[2] & bits, pairs[3] & bits));
  const __m128i zero = _mm_setzero_si128();
  return _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_packs_epi16(eight, zero), zero)) ^ UINT16_MAX;
#else
  uint32_t found = 0;
#pragma GCC unroll 8
  for (uint32_t i = kFanOut; i-- > 0;) found += found + uint32_t{(masks[i] & wanted) != 0};
  return found;
#endif
}

uint32_t MaskTree::find(uint32_t begin, uint32_t end, uint64_t wanted) const {
  if (begin >= end || (root_ & wanted) == 0) return end;

  // Climb until something at or after `begin` matches, then descend to the first such leaf.
  size_t level = begin == 0 ? level_starts_.size() - 1 : 0;
  uint32_t node = begin / kFanOut;
  uint32_t found = matches(level, node, wanted) & (~0U << begin % kFanOut);
  while (found == 0) {
    if (++level == level_starts_.size()) return end;
    found = matches(level, node / kFanOut, wanted) & (~1U << node % kFanOut);
    node /= kFanOut;
  }
  uint32_t at = node * kFanOut + std::countr_zero(found);
  while (level-- > 0) at = at * kFanOut + std::countr_zero(matches(level, at, wanted));
  return std::min(at, end);
}

void MaskTree::prefetch_set(uint32_t at) const {
  // The levels above these two are a few lines, which every change of the event uses.
  prefetch(&nodes_[at / kFanOut]);
  if (level_starts_.size() > 1) prefetch(&nodes_[level_starts_[1] + at / (kFanOut * kFanOut)]);
}

}  // namespace tessera::inventory
