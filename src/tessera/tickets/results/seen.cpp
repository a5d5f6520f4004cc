#include "tessera/tickets/results/seen.h"

#include <bit>

#include "tessera/base/hooks.h"

namespace tessera::results {
namespace {

// The range that holds `counter`, or the end.
auto find_gap(std::vector<Gaps::Range>& ranges, uint64_t counter) {
  // Most late requests are only just late, and old gaps are out of the cache.
  constexpr ptrdiff_t kNewest = 8;
  const auto newest = ranges.end() - std::min(kNewest, std::ssize(ranges));
  const bool just_late = newest != ranges.end() && newest->first <= counter;
  const auto gap = std::partition_point(just_late ? newest : ranges.begin(), ranges.end(),
                                        [&](const auto& range) { return range.last < counter; });
  return gap != ranges.end() && gap->first <= counter ? gap : ranges.end();
}

void append_gap(std::vector<Gaps::Range>& ranges, Gaps::Range gap) {
  if (!ranges.empty() && ranges.back().last + 1 == gap.first) {
    ranges.back().last = gap.last;
  } else {
    ranges.push_back(gap);
  }
}

void fill_gap(std::vector<Gaps::Range>& ranges, uint64_t counter) {
  const auto gap = find_gap(ranges, counter);
  if (gap == ranges.end()) return;  // It has been forgotten.
  if (gap->first == gap->last) {
    ranges.erase(gap);
  } else if (counter == gap->first) {
    ++gap->first;
  } else if (counter == gap->last) {
    --gap->last;
  } else {
    const Gaps::Range lower{gap->first, counter - 1};
    gap->first = counter + 1;
    ranges.insert(gap, lower);
  }
}

}  // namespace

Seen::Seen(uint64_t highest, Gaps gaps) : highest_(highest) {
  auto& ranges = gaps.ranges;
  const uint64_t first_near = highest - highest % kWordBits;
  while (!ranges.empty() && ranges.back().last >= first_near) {
    Gaps::Range& gap = ranges.back();
    holes_ |= 2 * bit_of(gap.last) - bit_of(std::max(gap.first, first_near));
    gap.last = first_near - 1;
    if (gap.first >= first_near) ranges.pop_back();
  }
  if (!gaps.empty()) gaps_ = std::make_unique<Gaps>(std::move(gaps));
}

void Seen::list_holes(std::vector<Gaps::Range>& ranges) const {
  const uint64_t first_near = highest_ - highest_ % kWordBits;
  // The lowest bit of each run of holes, and the highest.
  uint64_t firsts = holes_ & ~(holes_ << 1);
  for (uint64_t lasts = holes_ & ~(holes_ >> 1); lasts != 0; lasts &= lasts - 1) {
    append_gap(ranges,
               {first_near + std::countr_zero(firsts), first_near + std::countr_zero(lasts)});
    firsts &= firsts - 1;
  }
}

Gaps Seen::gaps() const {
  Gaps all = gaps_ ? *gaps_ : Gaps();
  list_holes(all.ranges);
  return all;
}

Seen::Verdict Seen::check_listed(uint64_t counter) const {
  if (!gaps_) return Verdict::kSeen;
  if (counter <= gaps_->forgotten_to) return Verdict::kUnsure;
  return find_gap(gaps_->ranges, counter) != gaps_->ranges.end() ? Verdict::kNew : Verdict::kSeen;
}

[[gnu::noinline]] void Seen::add_far(uint64_t counter) {
  if (counter - 1 == highest_ && holes_ == 0) return void(highest_ = counter);
  if (!gaps_) gaps_ = std::make_unique<Gaps>();
  auto& ranges = gaps_->ranges;
  if (counter > highest_) {
    list_holes(ranges);
    const uint64_t first_near = counter - counter % kWordBits;
    if (highest_ + 1 < first_near) append_gap(ranges, {highest_ + 1, first_near - 1});
    holes_ = bit_of(counter) - 1;
    highest_ = counter;
  } else {
    fill_gap(ranges, counter);
  }
  if (ranges.size() > kMaxGaps) {
    TESSERA_MARK("gaps_forgotten");
    gaps_->forgotten_to = ranges[kMaxGaps / 2 - 1].last;
    ranges.erase(ranges.begin(), ranges.begin() + kMaxGaps / 2);
  }
}

}  // namespace tessera::results
