#include "tessera/host/http/backlog.h"

#include <utility>

#include "tessera/host/os/clock.h"

namespace tessera::http {
namespace {

// The requests in hand wait this long for their next step.
constexpr Duration kSlice = 1ms;
// A burst that takes less is simply worked off. This is processor time, so that a thread which was
// only paused turns nobody away.
constexpr Duration kBurst = 40ms;
// So is a smaller one. A few callers with costly requests keep a thread busy, but bound its queue.
constexpr size_t kBurstBytes = size_t{512} << 10;

// Refusals take time too, so some slices in every eight refuse nobody, and no flood stops the sale.
struct Calm {
  size_t usually;
  Duration hopeless;  // By then refusals have failed to keep up, and only cost sales.
  size_t if_hopeless;
};
// The kernel's part makes such a refusal cost half an answer.
constexpr Calm kAlone{4, 100ms, 7};
// A connection that many share stays busy, and so looks overdue, while refusals are catching up.
constexpr Calm kShared{1, 2s, 4};

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

Backlog::Clocks Backlog::real_clocks() { return {os::now, processor_time}; }

void Backlog::join(std::shared_ptr<Member> member) {
  if (std::exchange(member->queued_, true)) return;
  if (member->since_ == kNever) member->since_ = clocks_.now();
  queue_.push_back(std::move(member));
}

Duration Backlog::overdue(bool alone) const {
  const Calm& calm = alone ? kAlone : kShared;
  const size_t eighths = overdue_ > calm.hopeless ? calm.if_hopeless : calm.usually;
  return slices_ % 8 < eighths ? Duration() : overdue_;
}

void Backlog::run_slice() {
  const bool pressed =
      behind_since_ && bytes_ > kBurstBytes && clocks_.processor_time() > *behind_since_ + kBurst;
  ++slices_;
  const Instant start = clocks_.now();
  for (Instant now = start; !queue_.empty() && now < start + kSlice; now = clocks_.now()) {
    const std::shared_ptr<Member> member = std::move(queue_.front());
    queue_.pop_front();
    member->queued_ = false;
    overdue_ = pressed ? now - member->since_ : Duration();
    member->take_turn();
    if (!member->queued_) member->since_ = kNever;
  }
  for (const Instant end = clocks_.now() + kSlice / 4; !chores_.empty() && clocks_.now() < end;
       chores_.pop_front()) {
    chores_.front()();
  }
  if (queue_.empty()) {
    behind_since_.reset();
    bytes_ = 0;
  } else if (!behind_since_) {
    behind_since_ = clocks_.processor_time();
  }
}

}  // namespace tessera::http
