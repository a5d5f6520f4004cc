#include "tessera/channel/window.h"

#include <algorithm>
#include <utility>

namespace tessera::channel {
namespace {

constexpr size_t kMaxBytes = 16 * kMiB;
// Queueing that shrinks the window. Above the p99 target, so it acts only past capacity.
constexpr Duration kCongested = 25ms;
// Queueing that, for some rounds running, asks for fewer copies.
constexpr Duration kPressed = 4ms;
constexpr int kPressedRounds = 3;
constexpr Duration kPressureLasts = 30s;
// One failover or one lost reply must not stretch the batching for long.
constexpr Duration kLongestSample = 100ms;

}  // namespace

void Window::on_answer(Duration wait, Instant now) {
  const Duration sample = std::min(wait, kLongestSample);
  round_trip_ += round_trip_ == 0us ? sample : (sample - round_trip_) / 8;
  quickest_ = std::min(quickest_, wait);
  baseline_.on_answer(wait, now);
  if (now >= round_ends_) end_round(now);
}

void Window::end_round(Instant now) {
  recovers_ = (baseline_.review(quickest_, starved_, now) || recovers_) && blocked_;
  const Duration queueing = baseline_.queueing(std::exchange(quickest_, Duration::max()));
  slow_rounds_ = queueing > kPressed ? slow_rounds_ + 1 : 0;
  if (slow_rounds_ >= kPressedRounds) pressed_until_ = now + kPressureLasts;
  const bool free = drained_ && !blocked_;
  if (queueing <= kCongested || slow_rounds_ == 1) {
    tolerated_ -= tolerated_ / 8;
    const bool grows = blocked_ || (free && bytes_ < kUsualBytes);
    if (grows) bytes_ = std::min(kMaxBytes, bytes_ + bytes_ / (recovers_ ? 2 : 8));
  } else if (!free || queueing > tolerated_) {
    // The slower the syncs, the more they vary.
    tolerated_ = std::max(tolerated_, queueing + std::max(kCongested, queueing / 4));
    recovers_ = false;
    bytes_ = std::max(kMinBytes, bytes_ - bytes_ / 5);
  }
  blocked_ = drained_ = starved_ = false;
  round_ends_ = now + std::max<Duration>(round_trip_, 5ms);
}

}  // namespace tessera::channel
