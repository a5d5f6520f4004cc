#include "tessera/channel/retry_budget.h"

#include <algorithm>
#include <utility>

namespace tessera::channel {
namespace {

// It earns this, and a tenth of the bytes first sent.
constexpr int64_t kBytesPerMicrosecond = 16;
constexpr Duration kLongSilence = 500ms;
constexpr int64_t kTrickleDivisor = 64;
// So that one huge body does not hold up the next for many seconds.
constexpr int64_t kMostOwedBytes = 64 * kKiB;

}  // namespace

bool RetryBudget::silent(Instant now) const { return now - kLongSilence > waiting_since_; }

void RetryBudget::top_up(bool trickle, Instant now) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(topped_up_, now), 1s);
  const int64_t divisor = trickle ? kTrickleDivisor : 1;
  bytes_ =
      std::min(bytes_ + elapsed.count() * kBytesPerMicrosecond / divisor, kMostBytes / divisor);
}

void RetryBudget::on_sent(size_t bytes, bool alone, Instant now) {
  if (std::exchange(answered_, false) && alone) waiting_since_ = now;
  const auto size = static_cast<int64_t>(bytes);
  bytes_ = silent(now) ? std::max(bytes_ - size, -kMostOwedBytes) : bytes_ + size / 10;
}

void RetryBudget::on_answer(Instant now) {
  waiting_since_ = now;
  answered_ = true;
}

bool RetryBudget::allows_resend(bool huge, Instant now) {
  top_up(silent(now) && !huge, now);
  return bytes_ > 0;
}

Instant RetryBudget::next_body(Instant now) {
  if (!in_outage(now)) return now;
  top_up(true, now);
  return bytes_ > 0 ? now : now + Duration((1 - bytes_) * kTrickleDivisor / kBytesPerMicrosecond);
}

}  // namespace tessera::channel
