#include "tessera/tickets/inventory/numbering.h"

#include <algorithm>

namespace tessera::inventory {
namespace {

constexpr UnixMs kStartOf2020 = 1'577'836'800'000;
constexpr uint64_t kDayMs = uint64_t{24} * 3600 * 1000;

}  // namespace

uint64_t count_by_clock(UnixMs now, uint64_t per_ms) {
  return (now - std::min(now, kStartOf2020)) * per_ms;
}

uint64_t leap_from(uint64_t highest, UnixMs now, uint64_t per_ms) {
  const uint64_t by_clock = count_by_clock(now, per_ms);
  // Otherwise some clock has been wrong. The time of day still sets two restores apart.
  return by_clock > highest ? by_clock : highest + (kDayMs + now % kDayMs) * per_ms;
}

// A restored group's positions follow its replicas' clocks, and so pass those that were lost. That
// fails if wrong clocks once took them far ahead. Then the time of day sets restores apart.
uint64_t index_after(uint64_t highest, UnixMs saved_at, UnixMs clock) {
  // An event brings its positions from another group, whose clocks may be this far ahead.
  constexpr UnixMs kMostSkewMs = 5'000;
  if (highest < count_by_clock(saved_at + kMostSkewMs, kSlowLeapPerMs)) return highest + 1;
  return leap_from(highest, clock % kDayMs, kSlowLeapPerMs);
}

void Numbering::leap(const Counts& counts, UnixMs now, uint64_t offset) {
  uint64_t highest = leaps_.empty() ? 0 : leaps_.back().base;
  for (const Series series : {kHolds, kOrders, kChanges}) {
    highest = std::max(highest, number_of(series, counts[series]));
  }
  leaps_.push_back({counts, leap_from(highest, now, kEventLeapPerMs) + offset});
}

uint64_t Numbering::leapt_number_of(Series series, uint64_t count) const {
  for (auto leap = leaps_.rbegin(); leap != leaps_.rend(); ++leap) {
    if (count > leap->counts[series]) return leap->base + (count - leap->counts[series]);
  }
  return count;
}

uint64_t Numbering::count_through(Series series, uint64_t number) const {
  uint64_t most = UINT64_MAX;
  for (auto leap = leaps_.rbegin(); leap != leaps_.rend(); ++leap) {
    if (number > leap->base) return std::min(most, leap->counts[series] + (number - leap->base));
    most = leap->counts[series];
  }
  return std::min(most, number);
}

uint64_t Numbering::unbroken_after(Series series, uint64_t count) const {
  for (const Leap& leap : leaps_) {
    if (leap.counts[series] > count) return leap.counts[series] - count;
  }
  return UINT64_MAX;
}

}  // namespace tessera::inventory
