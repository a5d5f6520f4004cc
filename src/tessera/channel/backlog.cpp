#include "tessera/channel/backlog.h"

#include <algorithm>

namespace tessera::channel {
namespace {

// Ordinary calls are shed past this. Urgent ones get twice as much.
constexpr size_t kMaxBytes = 64 * kMiB;
// While the group answers, a queue this old means that it is past capacity.
constexpr Duration kShedAge = 200ms;
// From then on the queue is kept this short. A long one makes impatient callers send everything
// again, which keeps the group past capacity after the rush has ended.
constexpr Duration kOverloadedShedAge = 10ms;
constexpr Duration kOverloadLasts = 100ms;  // After the last call that was shed.
// Calls this old then go too. Their callers have tried again, so the group would spend seconds on
// duplicates while every new call is shed.
constexpr Duration kStaleAge = 1s;
constexpr Duration kOutage = 100ms;

}  // namespace

bool Backlog::should_shed(const OpenCall& call, Instant now) const {
  if (bytes_ > (call.urgent ? 2 : 1) * kMaxBytes) return true;
  if (now <= gathers_until_) return false;
  const Duration grace = now < outage_forgotten_ ? outage_ : 0us;
  if (call.urgent || ordinary_.empty() || answered_ < now - kOutage - grace) return false;
  const Duration limit = now < overloaded_until_ ? kOverloadedShedAge : kShedAge + grace;
  return now - ordinary_.front().queued > limit;
}

void Backlog::push(OpenCall call, Instant now) {
  call.queued = now;
  if (should_shed(call, now)) {
    overloaded_until_ = now + kOverloadLasts;
    return shed_.push_back(std::move(call));
  }
  bytes_ += call.bytes();
  (call.urgent ? urgent_ : ordinary_).push_back(std::move(call));
}

void Backlog::put_back(OpenCall call) {
  bytes_ += call.bytes();
  urgent_.push_front(std::move(call));
}

const OpenCall* Backlog::next(Instant now) const {
  const auto& queue = urgent_.empty() ? ordinary_ : urgent_;
  if (queue.empty()) return nullptr;
  const OpenCall& oldest = queue.front();
  const bool doomed = timed_out_ > now - kStaleAge && oldest.deadline - now < now - oldest.queued;
  return doomed ? &queue.back() : &oldest;
}

OpenCall Backlog::pop(Instant now) {
  auto& queue = urgent_.empty() ? ordinary_ : urgent_;
  const bool oldest = next(now) == &queue.front();
  OpenCall call = std::move(oldest ? queue.front() : queue.back());
  oldest ? queue.pop_front() : queue.pop_back();
  bytes_ -= call.bytes();
  return call;
}

void Backlog::on_answer(Duration silence, Instant now) {
  answered_ = now;
  if (silence < kOutage) return;
  // Only two add up. A slow group answers in bursts, whose gaps would excuse any queue.
  const Duration earlier = now < outage_forgotten_ ? outage_ : 0us;
  outage_ = std::max(earlier, silence + std::min(earlier, silence));
  outage_forgotten_ = now + std::min<Duration>(8 * silence, 5s);
}

void Backlog::shed_hopeless(Instant now, Duration needed) {
  if (answered_ < now - kOutage) return;
  for (; !ordinary_.empty(); ordinary_.pop_front()) {
    OpenCall& call = ordinary_.front();
    const bool stale = now < overloaded_until_ && call.queued < now - kStaleAge;
    const bool late = call.deadline <= now + needed && call.queued <= now - needed;
    if (!stale && !late) return;
    bytes_ -= call.bytes();
    shed_.push_back(std::move(call));
  }
}

bool Backlog::end_shed() {
  if (shed_.empty()) return false;
  for (OpenCall& call : std::exchange(shed_, {})) call.end(Ending::kShed);
  return true;
}

Instant Backlog::end_due(Instant now, Ending ending) {
  std::vector<OpenCall> due;
  Instant earliest = kNever;
  for (auto* queue : {&urgent_, &ordinary_}) {
    std::erase_if(*queue, [&](OpenCall& call) {
      if (call.deadline > now) {
        earliest = std::min(earliest, call.deadline);
        return false;
      }
      bytes_ -= call.bytes();
      due.push_back(std::move(call));
      return true;
    });
  }
  if (!due.empty()) on_timeout(now);
  for (OpenCall& call : due) call.end(ending);
  return earliest;
}

}  // namespace tessera::channel
