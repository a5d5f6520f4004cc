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
  call.urgent ? urgent_.push_back(std::move(call)) : ordinary_.push(std::move(call));
}

void Backlog::put_back(OpenCall call) {
  bytes_ += call.bytes();
  returned_.push_back(std::move(call));
}

void Backlog::put_off(std::vector<OpenCall> reads) {
  if (reads.empty()) return;
  for (const OpenCall& read : reads) bytes_ += read.bytes();
  ordinary_.merge(std::move(reads));
}

bool Backlog::doomed(const OpenCall& oldest, Instant now) const {
  return timed_out_ > now - 10 * kTroubleLasts && oldest.deadline - now < now - oldest.queued;
}

const OpenCall* Backlog::next(Instant now) const {
  const Lane* lane = !returned_.empty() ? &returned_
                     : !urgent_.empty() ? &urgent_
                                        : ordinary_.next();
  if (lane == nullptr) return nullptr;
  return doomed(lane->front(), now) ? &lane->back() : &lane->front();
}

OpenCall Backlog::pop(Instant now) {
  Lane& first = returned_.empty() ? urgent_ : returned_;
  const auto take = [&] {
    const bool oldest = !doomed(first.front(), now);
    OpenCall taken = std::move(oldest ? first.front() : first.back());
    oldest ? first.pop_front() : first.pop_back();
    return taken;
  };
  OpenCall call = first.empty() ? ordinary_.pop(!doomed(ordinary_.next()->front(), now)) : take();
  bytes_ -= call.bytes();
  return call;
}

bool Backlog::shedding(Instant now) const { return last_shed_ > now - 2 * kTroubleLasts; }

// Once some must go, a long queue only makes the rest late.
Duration Backlog::longest_wait(Duration limit, Instant now) const {
  return std::max((shedding(now) ? limit / 2 : limit) + excuse_, kWaitPerExcuse * excuse_);
}

void Backlog::excuse(Instant outage_began, Instant now) {
  const Instant oldest = std::min(ordinary_.oldest(), now);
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
  if (ordinary_.size() == 0 && heard > outage_ended_ + kOutage) excuse_ = 0us;
}

void Backlog::shed(std::optional<Duration> limit, Instant now) {
  if (limit) ordinary_.divide();
  // Going through all lanes takes too long for each poll.
  if (ordinary_.in_one_lane() ? limit.has_value() : now >= looked_ + 1ms) {
    looked_ = now;
    const size_t before = shed_.size();
    ordinary_.shed(limit ? now - longest_wait(*limit, now) : Instant::min(), shed_);
    for (const OpenCall& call : std::span(shed_).subspan(before)) {
      bytes_ -= call.bytes();
      last_shed_ = now;
      count_shed(call);
    }
  }
  for (OpenCall& call : std::exchange(shed_, {})) call.end(Ending::kShed);
}

Instant Backlog::next_shed(std::optional<Duration> limit, Instant now) const {
  if (!shed_.empty()) return now + 1ms;  // A callback's own call was shed in turn.
  if (!limit || ordinary_.size() == 0) return kNever;
  const Instant due = ordinary_.oldest() + longest_wait(*limit, now);
  // A few at a time, to wake less often.
  return (ordinary_.in_one_lane() ? due : std::max(due, now)) + 4ms;
}

Instant Backlog::end_due(Instant now, Ending ending) {
  for (OpenCall& call : std::exchange(shed_, {})) call.end(Ending::kShed);
  std::vector<OpenCall> due;
  Instant earliest = kNever;
  const auto take = [&](OpenCall& call) {
    if (call.deadline > now) {
      earliest = std::min(earliest, call.deadline);
      return false;
    }
    bytes_ -= call.bytes();
    if (call.tries == 0 && call.deadline > call.queued) count_shed(call);
    due.push_back(std::move(call));
    return true;
  };
  take_from(returned_, take);
  take_from(urgent_, take);
  ordinary_.erase_if(take);
  if (!due.empty()) on_timeout(now);
  for (OpenCall& call : due) call.end(ending);
  return earliest;
}

}  // namespace tessera::channel
