#include "sim/harness/lane.h"

#include <utility>

namespace tessera::sim {
namespace {
constexpr Duration kHungRecheck = 10ms;
}

void Lane::push(Action work) {
  queue_.push_back(std::move(work));
  schedule();
}

void Lane::drain() {
  while (!queue_.empty()) step();
}

void Lane::schedule() {
  if (scheduled_ || queue_.empty()) return;
  scheduled_ = true;
  const Duration delay =
      pace_.hung ? kHungRecheck : scheduler_.random().skewed(pace_.least, pace_.most);
  process_.after(delay + std::exchange(stall_, 0us), [this] {
    if (!pace_.hung && !queue_.empty()) step();
    scheduled_ = false;
    schedule();
  });
}

void Lane::step() {
  const Action work = std::move(queue_.front());
  queue_.pop_front();
  work();
}

}  // namespace tessera::sim
