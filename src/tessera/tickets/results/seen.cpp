#include "tessera/tickets/results/seen.h"

#include <algorithm>

#include "tessera/base/hooks.h"

namespace tessera::results {
namespace {

// The range that holds `counter`, or the end.
auto find_gap(std::vector<Gaps::Range>& ranges, uint64_t counter) {
  // Most late requests are only just late, and old gaps are out of the cache.
  const bool newest = !ranges.empty() && ranges.back().first <= counter;
  const auto gap = std::partition_point(newest ? ranges.end() - 1 : ranges.begin(), ranges.end(),
                                        [&](const auto& range) { return range.last < counter; });
  return gap != ranges.end() && gap->first <= counter ? gap : ranges.end();
}

}  // namespace

Seen::Seen(uint64_t highest, Gaps gaps) : highest_(highest) {
  if (!gaps.empty()) gaps_ = std::make_unique<Gaps>(std::move(gaps));
}

Seen::Verdict Seen::check_lower(uint64_t counter) const {
  if (!gaps_) return Verdict::kSeen;
  if (counter <= gaps_->forgotten_to) return Verdict::kUnsure;
  return find_gap(gaps_->ranges, counter) != gaps_->ranges.end() ? Verdict::kNew : Verdict::kSeen;
}

void Seen::add_out_of_turn(uint64_t counter) {
  if (!gaps_) gaps_ = std::make_unique<Gaps>();
  auto& ranges = gaps_->ranges;
  if (counter > highest_) {
    ranges.push_back({highest_ + 1, counter - 1});
  } else if (const auto gap = find_gap(ranges, counter); gap == ranges.end()) {
    return;  // It filled a forgotten gap.
  } else if (gap->first == gap->last) {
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
  if (ranges.size() > kMaxGaps) {
    TESSERA_MARK("gaps_forgotten");
    gaps_->forgotten_to = ranges[kMaxGaps / 2 - 1].last;
    ranges.erase(ranges.begin(), ranges.begin() + kMaxGaps / 2);
  }
}

}  // namespace tessera::results
