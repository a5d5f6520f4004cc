#include "tessera/host/client/ids.h"

#include "tessera/host/os/random.h"
#include "tessera/replication/wire/strand.h"

namespace tessera::client {
namespace {

// For a caller that waits for more calls without a poll.
constexpr Duration kLongestBurst = 20us;

}  // namespace

uint64_t Burst::draw(Instant now) {
  if (now > drawn_ + kLongestBurst) {
    draw_ = os::draw();
    drawn_ = now;
  }
  return draw_;
}

RequestId Ids::with_draw(uint64_t event, uint64_t drawn) {
  auto& [strand, count, knows_strands] = events_[event];
  if (given_) return {*given_, ++count};
  const uint32_t counter = count++ % wire::kStrandLength + 1;
  if (counter == 1) strand = os::draw();
  // A retry would not find the result if its group took the ID both before the switch and after.
  // So until then it is a free-form key.
  if (!knows_strands) return {{strand + counter, drawn}};
  return wire::id_on_strand(strand, drawn, counter);
}

bool Ids::on_answer(uint64_t event, uint8_t format) {
  if (given_ || format < wire::kStrandFormat) return false;
  Event& known = events_[event];
  if (std::exchange(known.knows_strands, true)) return false;
  known.count = 0;
  return true;
}

RequestId SharedIds::next(uint64_t event) {
  const uint64_t drawn = os::draw();
  const std::lock_guard lock(mutex_);
  return ids_.with_draw(event, drawn);
}

void SharedIds::on_answer(uint64_t event, uint8_t format) {
  const std::lock_guard lock(mutex_);
  ids_.on_answer(event, format);
}

}  // namespace tessera::client
