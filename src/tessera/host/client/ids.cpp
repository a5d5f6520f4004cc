#include "tessera/host/client/ids.h"

#include "tessera/replication/wire/strand.h"

namespace tessera::client {
namespace {

// For a caller that waits for more calls without a poll.
constexpr Duration kLongestBurst = 20us;
// A replica keeps each strand in memory, and writes a page for it at each checkpoint. That costs as
// much as six free-form keys, so an event that gets its calls further apart than this gets keys.
constexpr Duration kLongestGapOnAStrand = 500ms;

}  // namespace

uint64_t Burst::draw(Instant now) {
  if (now > drawn_ + kLongestBurst) {
    draw_ = os::draw();
    drawn_ = now;
  }
  return draw_;
}

RequestId Ids::with_draw(uint64_t event, uint64_t drawn, Instant now) {
  auto& [strand, count, last_call, usual_gap, knows_strands] = events_[event];
  if (given_) return {*given_, ++count};
  // A mean of about the last eight. One long pause does not end a strand.
  const Duration gap = now - std::exchange(last_call, now);
  usual_gap += (std::min(gap, 4 * kLongestGapOnAStrand) - usual_gap) / 8;
  // A retry would not find the result if its group took a strand's ID both before the switch and
  // after. So until then it is a free-form key too.
  if (!knows_strands || usual_gap > kLongestGapOnAStrand) return {{++keys_, drawn}};
  const uint32_t counter = count++ % wire::kStrandLength + 1;
  if (counter == 1) strand = os::draw();
  return wire::id_on_strand(strand, drawn, counter);
}

bool Ids::on_answer(uint64_t event, uint8_t format) {
  if (given_ || format < wire::kStrandFormat) return false;
  return !std::exchange(events_[event].knows_strands, true);
}

RequestId SharedIds::next(uint64_t event, Instant now) {
  const uint64_t drawn = os::draw();
  const std::lock_guard lock(mutex_);
  return ids_.with_draw(event, drawn, now);
}

void SharedIds::on_answer(uint64_t event, uint8_t format) {
  const std::lock_guard lock(mutex_);
  ids_.on_answer(event, format);
}

}  // namespace tessera::client
