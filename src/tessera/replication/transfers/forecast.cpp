#include "tessera/replication/transfers/forecast.h"

#include <cmath>

namespace tessera::transfers {
namespace {

// Longer than a checkpoint or an election holds a catch-up back.
constexpr Duration kForecastSpan = 10s;

}  // namespace

void Forecast::note(Instant now, const Headway& headway) {
  using enum Headway::Stage;
  if (headway.stage != headway_.stage) left_.clear();
  headway_ = headway;
  if (headway.snapshot_bytes == 0 && headway.stage != kEntries) return;
  const uint64_t left =
      headway.stage == kSnapshot ? headway.snapshot_bytes_left : headway.entries_behind;
  if (left_.empty() || now >= left_.back().first + 1s) left_.emplace_back(now, left);
  while (left_.size() > 1 && now >= left_[1].first + kForecastSpan) left_.pop_front();
  const auto [then, left_then] = left_.front();
  if (left < left_then) {
    headway_.seconds_left =
        static_cast<uint64_t>(std::ceil((now - then) / 1.0s * left / (left_then - left)));
  }
  headway_.losing_ground = left >= left_then && now >= then + kForecastSpan;
}

}  // namespace tessera::transfers
