#include "sim/harness/scheduler.h"

namespace tessera::sim {

void Scheduler::at(Instant when, Action action) {
  heap_.push_back({std::max(when, now_), scheduled_++, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

bool Scheduler::step(Instant limit) {
  if (heap_.empty() || heap_.front().when > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ = event.when;
  event.action();
  return true;
}

void Scheduler::print(std::string_view line) const {
  const int64_t elapsed_us = (now_ - kStart).count();
  fmt::print("{:6}.{:03} {}\n", elapsed_us / 1000, elapsed_us % 1000, line);
}

}  // namespace tessera::sim
