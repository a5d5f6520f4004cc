#include "tessera/replication/channel/backlog.h"

#include <algorithm>

#include "tessera/replication/wire/grant.h"

namespace tessera::channel {
namespace {

// Ordinary calls are shed past this. Urgent ones get twice as much.
constexpr size_t kMaxBytes = 64 * kMiB;
// How long a timeout, or a call that was shed, shows that there will be more.
constexpr Duration kTroubleLasts = 100ms;
// An overload would have been heard of by then.
constexpr Duration kOutage = 500ms;
// More than the group allows, since a busy client's backlog can take longer to drain than it took
// to build up.
constexpr int kWaitPerExcuse = 3;

}  // namespace

void Backlog::push(OpenCall&& call, Instant now) {
  call.queued = now;
  if (bytes_ > (call.urgent ? 2 : 1) * kMaxBytes) return shed_.push_back(std::move(call));
  bytes_ += call.bytes();
  (call.urgent ? urgent_ : ordinary_).push_back(std::move(call));
}

void Backlog::put_back(OpenCall call) {
  bytes_ += call.bytes();
  returned_.push_back(std::move(call));
}

void Backlog::put_off(std::vector<OpenCall> reads) {
  if (reads.empty()) return;
  for (const OpenCall& read : reads) bytes_ += read.bytes();
  const auto rank = [](const OpenCall& call) { return std::pair(call.queued, call.tries == 0); };
  std::ranges::stable_sort(reads, {}, rank);
  const auto place = std::ranges::upper_bound(ordinary_, rank(reads.back()), {}, rank);
  const auto first =
      ordinary_.insert(place, std::move_iterator(reads.begin()), std::move_iterator(reads.end()));
  std::ranges::inplace_merge(ordinary_.begin(), first, first + std::ssize(reads), {}, rank);
}

const OpenCall* Backlog::next(Instant now) const {
  const auto& queue = first_queue(*this);
  if (queue.empty()) return nullptr;
  const OpenCall& oldest = queue.front();
  const bool doomed =
      timed_out_ > now - 10 * kTroubleLasts && oldest.deadline - now < now - oldest.queued;
  return doomed ? &queue.back() : &oldest;
}

OpenCall Backlog::pop(Instant now) {
  auto& queue = first_queue(*this);
  const bool oldest = next(now) == &queue.front();
  OpenCall call = std::move(oldest ? queue.front() : queue.back());
  oldest ? queue.pop_front() : queue.pop_back();
  bytes_ -= call.bytes();
  return call;
}

bool Backlog::shedding(Instant now) const { return last_shed_ > now - 2 * kTroubleLasts; }

// Once some must go, a long queue only makes the rest late.
Duration Backlog::longest_wait(Duration limit, Instant now) const {
  return std::max((shedding(now) ? limit / 2 : limit) + excuse_, kWaitPerExcuse * excuse_);
}

void Backlog::excuse(Instant outage_began, Instant now) {
  const Instant oldest = ordinary_.empty() ? now : ordinary_.front().queued;
  const Instant before = std::exchange(excused_, now);
  const Duration draining = now - std::max(before, oldest);
  excuse_ = std::max(excuse_ - (now - before - draining) - draining / wire::kExcuseFadesOver, 0us);
  const Instant since = std::max(outage_began, oldest);
  if (since >= now - kOutage) return;
  excuse_ = std::max(excuse_, now - since);
  outage_ended_ = now;
}

// Other clients' backlogs take a moment to show as a queue.
void Backlog::on_room(Instant heard) {
  if (ordinary_.empty() && heard > outage_ended_ + kOutage) excuse_ = 0us;
}

void Backlog::shed(std::optional<Duration> limit, Instant now) {
  const Instant too_old = limit ? now - longest_wait(*limit, now) : Instant::min();
  for (; !ordinary_.empty() && ordinary_.front().queued <= too_old; ordinary_.pop_front()) {
    bytes_ -= ordinary_.front().bytes();
    shed_.push_back(std::move(ordinary_.front()));
    last_shed_ = now;
    ++shed_count_;
  }
  for (OpenCall& call : std::exchange(shed_, {})) call.end(Ending::kShed);
}

Instant Backlog::next_shed(std::optional<Duration> limit, Instant now) const {
  if (!shed_.empty()) return now + 1ms;  // A callback's own call was shed in turn.
  if (!limit || ordinary_.empty()) return kNever;
  // A few at a time, to wake less often.
  return ordinary_.front().queued + longest_wait(*limit, now) + 4ms;
}

Instant Backlog::end_due(Instant now, Ending ending) {
  for (OpenCall& call : std::exchange(shed_, {})) call.end(Ending::kShed);
  std::vector<OpenCall> due;
  Instant earliest = kNever;
  for (auto* queue : {&returned_, &urgent_, &ordinary_}) {
    const auto kept = std::remove_if(queue->begin(), queue->end(), [&](OpenCall& call) {
      if (call.deadline > now) {
        earliest = std::min(earliest, call.deadline);
        return false;
      }
      bytes_ -= call.bytes();
      if (call.tries == 0 && call.deadline > call.queued) ++shed_count_;
      due.push_back(std::move(call));
      return true;
    });
    queue->erase(kept, queue->end());
  }
  if (!due.empty()) on_timeout(now);
  for (OpenCall& call : due) call.end(ending);
  return earliest;
}

}  // namespace tessera::channel
