#include "sim/harness/process.h"

#include <utility>

#include "sim/harness/violation.h"

namespace tessera::sim {
namespace {
// Events that arrive this close together share a turn.
constexpr Duration kLongestWakeUp = 40us;
// A loop that asks this often in a row to be polled at once, with nothing new, is spinning.
constexpr size_t kMaxEmptyTurns = 1000;
}  // namespace

Process::Process(Scheduler& scheduler, Action begin, std::function<Instant()> poll)
    : scheduler_(scheduler), begin_(std::move(begin)), poll_(std::move(poll)) {
  wake_at(scheduler_.now());
}

void Process::post(Action event) {
  events_.push_back(std::move(event));
  wake_at(scheduler_.now());
}

void Process::after(Duration delay, Action work) {
  scheduler_.after(delay, [this, alive = std::weak_ptr(alive_), work = std::move(work)]() mutable {
    if (alive.expired()) return;
    if (paused_) {
      frozen_work_.push_back(std::move(work));
    } else {
      work();
    }
  });
}

void Process::resume() {
  paused_ = false;
  for (Action& work : std::exchange(frozen_work_, {})) after(0us, std::move(work));
  wake_at(scheduler_.now());
}

void Process::wake_at(Instant when) {
  when = std::max(when, busy_until_);
  if (when >= wake_) return;
  wake_ = when;
  scheduler_.at(when + scheduler_.random().between(1us, kLongestWakeUp),
                [this, when, alive = std::weak_ptr(alive_)] {
                  if (alive.expired() || wake_ != when) return;
                  wake_ = kNever;
                  if (!paused_) turn();
                });
}

void Process::turn() {
  const bool empty = events_.empty();
  begin_();
  for (const Action& event : std::exchange(events_, {})) event();
  const Instant next = poll_();
  empty_turns_ = empty && next <= scheduler_.now() ? empty_turns_ + 1 : 0;
  require(empty_turns_ < kMaxEmptyTurns, "spinning: poll keeps asking to run again at once");
  wake_at(std::max(next, scheduler_.now()));
}

}  // namespace tessera::sim
