#include "tessera/host/client/ids.h"

#include "tessera/replication/wire/strand.h"

namespace tessera::client {
namespace {

// For a caller that waits for more calls without a poll.
constexpr Duration kLongestBurst = 20us;
// A replica keeps each strand in memory, and writes a page for it at each checkpoint. That costs as
// much as six free-form keys, so an event that gets its calls further apart than this gets keys.
constexpr Duration kLongestGapOnAStrand = 500ms;
// A table of 100,000 events would miss the cache, and hold up the caller whenever it grows.
constexpr size_t kQuietEventsKept = 2048;

}  // namespace

uint64_t Burst::draw(Instant now) {
  if (now > drawn_ + kLongestBurst) {
    draw_ = os::draw();
    drawn_ = now;
  }
  return draw_;
}

// An event that is forgotten only begins again, with keys and then a new strand.
Ids::Event& Ids::find_or_add(uint64_t event) {
  if (!given_ && events_.size() >= 2 * kept_events_ + kQuietEventsKept) [[unlikely]] {
    absl::erase_if(events_, [&](const auto& entry) {
      return entry.second.usual_gap >= Event{}.usual_gap ||
             last_call_ > entry.second.last_call + 4 * kLongestGapOnAStrand;
    });
    kept_events_ = events_.size();
  }
  return events_[event];
}

RequestId Ids::with_draw(uint64_t event, uint64_t drawn, Instant now) {
  last_call_ = now;
  auto& [strand, count, last_call, usual_gap, knows_strands] = find_or_add(event);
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
  return !std::exchange(find_or_add(event).knows_strands, true);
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
