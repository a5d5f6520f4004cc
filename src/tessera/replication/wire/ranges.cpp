#include "tessera/replication/wire/ranges.h"

namespace tessera::wire {

void Coverage::add(Range range) {
  if (range.begin >= range.end) return;
  auto* first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  auto* after = first;
  for (; after != ranges_.end() && after->begin <= range.end; ++after) {
    range = {std::min(range.begin, after->begin), std::max(range.end, after->end)};
  }
  if (first == after) {
    ranges_.insert(first, range);
  } else {
    *first = range;
    ranges_.erase(first + 1, after);
  }
}

void Coverage::cut(uint32_t offset) { ranges_ = clip(ranges_, offset); }

bool Coverage::covers(Range range) const {
  return range.begin == range.end || std::ranges::any_of(ranges_, [&](Range held) {
           return held.begin <= range.begin && range.end <= held.end;
         });
}

Ranges Coverage::missing(Range within) const {
  Ranges holes;
  uint32_t at = within.begin;
  for (const Range held : ranges_) {
    if (held.begin >= within.end) break;
    if (held.begin > at) holes.push_back({at, held.begin});
    if (holes.size() == kMaxRangesAsked) return holes;
    at = std::max(at, held.end);
  }
  if (at < within.end) holes.push_back({at, within.end});
  return holes;
}

Ranges Coverage::held(const Ranges& asked) const {
  Ranges both;
  for (const Range range : asked) {
    for (const Range held : ranges_) {
      const Range overlap{std::max(range.begin, held.begin), std::min(range.end, held.end)};
      if (overlap.begin < overlap.end) both.push_back(overlap);
    }
  }
  return both;
}

Ranges clip(const Ranges& asked, size_t size) {
  Ranges clipped;
  for (Range range : asked) {
    range.end = static_cast<uint32_t>(std::min<size_t>(range.end, size));
    if (range.begin < range.end) clipped.push_back(range);
  }
  return clipped;
}

Ranges first_bytes(const Ranges& ranges, size_t bytes) {
  Ranges first;
  for (const Range range : ranges) {
    if (bytes == 0) break;
    const auto size = static_cast<uint32_t>(std::min<size_t>(range.size(), bytes));
    first.push_back({range.begin, range.begin + size});
    bytes -= size;
  }
  return first;
}

bool Assembly::add(uint32_t total, uint32_t offset, ByteView piece) {
  if ((started_ && total != total_) || uint64_t{offset} + piece.size() > total) return false;
  started_ = true;
  total_ = total;
  bytes_.resize(total);
  // GCC 12 compiles ranges::copy to a loop over single bytes.
  std::copy_n(piece.data(), piece.size(), bytes_.data() + offset);
  coverage_.add({offset, static_cast<uint32_t>(offset + piece.size())});
  return true;
}

}  // namespace tessera::wire
